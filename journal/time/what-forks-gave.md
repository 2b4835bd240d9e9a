# What forks and councils gave

With forks, and vehicles as clients, 79% of the rockburst's first minute of stamps were tight in their group, against 50%. Recovery took 80 s, where 30 were wanted.

**Status:** Not in the product. The code was on a branch that was lost before it was merged, so there is no patch, and these figures cannot be repeated. They are from notes that were taken at the time.

[The design](a-successor-carries-on.md) was built on `92f2f66b` and its parents, with liars for the new rules. Both verifiers still read its evidence, so building it again needs no new stored format.

## Small mines

These are simulated seconds until 99% are tight again.

| | 0.6 | forks and councils | wanted |
| --- | --- | --- | --- |
| a road of 50 hops, with two members dead, on seeds that were tuned on | 66 to 70 | 19 to 22 | |
| a district that loses its datum, first build | 74 | 42, and twice over 60 | 25 |
| the same, last build | | 35 | 25 |

So on a plain road it did what the arithmetic said, which was 19 to 20 s.

## The target

This is `rockburst.toml` with seed 101, stopped at 590 s, so the heal was never measured. [Vehicles were clients](../air/vehicles-as-clients.md) in it.

| | 0.6 | that build | wanted |
| --- | --- | --- | --- |
| the accident's stamps that are tight in their group | 50% | 79% | 90% |
| 99% are tight in their groups after the falls, s | never | 80 | 30 |
| the quorum's side is tight mine-wide, s | never | 80 | 45 |
| calm p99, µs | 185 | 170 to 178 | 180 |
| time frames a second | 2.56 | 2.11 | 2 |

## What failed

- **Councils, with vehicles as they are today, made the target worse than 0.6.** A lease that can end early needs fresh news of its backing all over the mine. We take it that the news did not get through the crowds on the trunk roads. So build the vehicles first.
- **Two forks were founded at once** beside the dead members. Neither gathered its closings, and the lease was waited out after all. That was the bottleneck when the work stopped. The models allow rivals, as they are safe, and the small mines had hidden what they cost.
- **Leases lapsed in calm** in the first build (`sweep --seed 5`). *Firm* pledges, whose lease is waited out for 63 s, later stopped leases from lapsing for good. What that costs on the target was not measured.
- **Councils did not fit few channels.** They had to be off for small frames on eight channels or fewer.
- **Two tests of succession passed by luck.** A change to how vehicles call redrew their seeds, and each then failed two seeds of two: half of a datum dying, and liars at a succession. Neither was traced.

## Wrong guesses

We expected one mechanism for succession to replace bridges, hurried invitations and first lines, and so to shrink the device. With the vehicles and the work on long cuts, it grew from 57,193 lines to 62,003.

We also kept all of it on one branch until all of it passed. Every change on the air redraws the seeds of the simulated tests, and cost two or three failures to trace. The branch came within one test of the whole suite, and that one seemed to be a chance failure of a test of archives. Merge the fork by itself, as soon as it passes.
