# S92: Links that keep few channels are wide

Found by CI, when one of sixteen worlds in `every_other_beacon_lost.py` went from 191 to 235 µs. The mean of all sixteen went from 93 to 99. Undoing the changes to the air did not bring it back.

## Cause

Two links in that world have faded on four of the six channels for beacons, and links beside them on the other two. A device added up the failures of all its links, so whichever channels it left out, a neighbour lost it:
one heard 41 beacons of 234. With two neighbours each way, the sweep then waits rounds for a second source.

## Fix

In part. A device remembers which channels have faded on each link, and keeps the last one in use on which a link still works. That world is at 95 µs. The table is of 40 worlds each, on eight channels.

| share faded | over 200 µs, before | after | without time for a while, before | after |
| --- | --- | --- | --- | --- |
| 0.1 | 4 | 2 | 1 | 1 |
| 0.15 | 7 | 6 | 3 | 3 |
| 0.2 | 20 | 11 | 5 | 6 |

Most worlds at 0.1 are unchanged. Two got worse: one from 82 to 142 µs, and one at 0.2 from 981 µs to holdover for a while.

The first version took a channel with many marks to be jammed, and let it go. But the other links' failures add up to as many within two minutes. A unit test showed that, and the marks of a channel that is needed are now capped.

It costs `working-district.toml` nothing that three seeds show: 145 to 148 µs before and after, 952 to 999 ms for a stamp at p99 against 939 to 999, and 0.94 mA against 0.94 to 0.95.

## What is left

The worlds that lose their time are the same ones as before, but for one. We did not trace them. They may have a link that has faded on all six channels, which is [S3](s3-every-other-beacon.md).

## Test

`Shunning.LinksThatFadeOnOppositeChannelsEachKeepOne`, and seed 1 of eight channels in `tests/bugs/radio/every_other_beacon_lost.py`. Open: `links_on_few_channels.py`
