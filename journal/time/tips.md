# Getting below the second-best rule

The best source counts if a second route of two hops bears it out, which took 124 µs to 106 for 5 bytes.

## Problem

`reference.toml` was 124 µs wide at p99, and 115 was required. Of a deep device's 132 µs on a branch of that mine, 117 were upstream, 11 age, and 2 the datum and the cover. So
the cost of a hop had to fall, and [earlier work](the-sweep.md) had found little left in the links.

The rule pays for a liar at every hop. The assumption allows one only in every nine devices of a tunnel.

## Options

`experiments/survey/rules.py` models one edge along 160 devices, with bias, jitter, queueing and loss. Figures are µs.

| rule | reference radio | field radio |
| --- | --- | --- |
| second-best neighbour | 110 | 135 |
| the best neighbour, borne out by another's route of two hops (chosen) | 90 | 103 |
| second-best of all routes of two hops that share no device | 87 | 98 |
| the same, with each neighbour's two best sources | 87 | 98 |
| best neighbour, which tolerates no liar | 66 | 71 |

Two routes of two hops need proof that their far ends share a neighbourhood, so exact numbers for devices that the receiver cannot hear. The chosen rule needs only "A is my neighbour" and
"my source is not A". A tag can prove the second, as a clash only wastes the tip. It costs about 5 bytes.

In the simulator the branch went from 132 to 112 µs, and `reference.toml` from 124 to 106. Evidence did not change, as it holds bounds and not the claims behind them.

The tags of short echoes were first meant to show who is a neighbour. One in thirty matches by chance, which is no proof, so beacons name neighbours in turn.
`survey_mesh_test.cpp` fails if either of the two conditions is taken out.

## Smaller things

| change | p99, µs | kept |
| --- | --- | --- |
| all who are over the frame budget skip the same round | `field-tunnel.toml` 117 to 91 | yes |
| each edge from the last fix where that is tighter | medians fall by 3 to 6% on the field and slow radios | yes |
| seven points on each side of a link's instant, where there are no shocks | `like-chrony.toml` 62.5 to 62.0 | yes |
| a waiting vote shares a passing frame, so fewer beacons are skipped | the same, 62.0 to 61.4 | yes |
| slots for 160 bytes, not 270 | the same, no change | no |
| claiming 2 or 4 turns back, not 3 | the same, 62.5 to 62.7 and 63.4 | no |

The `like-chrony.toml` figures are for seed 1, whose limit of 36 µs is high. That mine tolerates no liar, so tips do nothing for it, and the seed stays over 60. Five new seeds gave 57.1 to 61.3. A sweep with no gaps gained 0.4 µs, and rounds 4% shorter 0.2.

Keeping edges had a fault at first: a kept bound on a faulty ruler could be crossed, and a record that held it did not open.

**Two instants in a claim** were dropped on paper. A fresher claim lacks the later frames at every hop, so far from the datum it is too wide to narrow the older one.
