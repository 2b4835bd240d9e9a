# Finishing bursts, and drawing lots

Finishing a burst doubles what a gateway takes, but doubles the wait for a stamp too. Lots harm crowded junctions and vehicles. Neither is in the product yet.

## The problem

Copies are still late on dense levels, at crowded junctions and in a mine's first minutes. Most calls near a busy gateway fail, so a burst that has found its receiver is dear, and a stamp breaks into it. A schedule was modelled and tried, and did no better than small changes to the calls. These are those changes, one after another.

## Measurements

Each cell is one run, on a seed that was not tuned on. One seed can differ from the next by half: two builds that differ only in the calls of five vehicles left 617 and 2,233 late on the dense level. So only the first column and the junction's show much. Each row includes those above it. The patch is in [experiments](../../experiments/air/README.md#bursts-and-lots).

| | a gateway that is offered 82 a second: takes; p99 wait, s | crowded junction: late; p99 wait; p99 width, µs | `small-dense.toml`: late; p99 wait | dense on four channels: unissued | 84 vehicles on four channels: unissued | calm, mA |
| --- | --- | --- | --- | --- | --- | --- |
| as it is | 30; 2.6 | 144; 1.3; 81 | 1,473; 1.6 | 133 | 411 | 0.98 |
| a low class finishes its burst before stamps | 57; 5.7 | 85; 1.9; 97 | 1,624; 3.3 | 1,032 | 405 | 0.97 |
| lots in place of rests | 52; 5.8 | 361; 5.7; 145 | 1,988; 3.1 | 990 | 617 | 0.98 |
| fewer questions and repeats, and poor channels shunned | 50; 4.1 | 420; 4.3; 131 | 617; 1.8 | 184 | 529 | 1.01 |
| both ends stay alert for 0.5 s | 48; 4.4 | 249; 3.1; 111 | 1,610; 1.2 | 567 | 647 | 1.12 |

- Staying alert is what costs the calm current, and shows no steady gain.
- Lots are what harms the junction, in its time too. They also harm vehicles, even where the vehicles themselves keep their rests: 571 unissued. So it is the fixed devices' calls that crowd them out.
- Next to try: finish a burst only where channels are ample, and waste fewer frames with the rests kept.

## A junction that loses its time

In `time_returns_at_a_noisy_junction.py`, the mine should have the time in 75% of its answers once other traffic has gone. These are means, and one seed's deviation is 28 points.

| | its four seeds | eight others |
| --- | --- | --- |
| 0.6 | passes | 58% |
| a refusal is believed, so far copies go too | 72% | 47% |
| a device with no time rests after a jammed batch, three times as long | 63% | 57% |
| it tries no far copy for five minutes after a failure | 80% | 64% |

No difference is significant, and none reaches 75% on new seeds. The last row passes the case, but one failure would then leave stamps within a fall for minutes. It was not kept. Nearly all far batches there are lost on the way, so the cure must be in how the air is shared.
