# S132: Rival groups slow a start

Found by `every_other_beacon_lost.py`, when [S131](s131-a-wild-rate-makes-a-device-deaf.md)'s fix moved seed 1 on four channels. Other seeds had the same symptom before.

## How it showed

The tunnel was tight at 160 s, and the test judges from 150. Of 60 seeds, one or two are as late on each build that we ran. Three to five more have no time somewhere, as with [S3](s3-every-other-beacon.md).

## Cause

We traced one. Two heirs of the first group were founded 2 s apart. Each laid out its own sweep, and devices at their border lost each other for 18 s, as if in one slot. A device leaves such a slot only after 32 rounds, if one neighbour shows it.
So both groups got votes, and the margin between them took 90 s to close.

## What failed

We had a device leave sooner while groups are in unrest, on four channels or more. The thresholds were chosen with the tests in view. None changed how many of 480 other starts are late.

| leaves after | starts later than 152 s | seed 1 | and |
| --- | --- | --- | --- |
| 32 rounds (kept) | 38 | fails | |
| 16 | 40 | fails | |
| 8 | 35 | passes | `stamps_under_heavy_loss.toml` fails, by one stamp that is still waiting at the end. `working-district.toml` goes from 145 to 148 µs, to 149 to 161 |
| 8, only beside a rival | not run | fails | |
| 6 | 37 | passes | `uneven_links_among_sleepers.py` fails |

## Test

Seed 1 must still keep every promise and be synchronized, in `every_other_beacon_lost.py`. Its width, with the same limit, is open: `rivals_at_a_start.py`
