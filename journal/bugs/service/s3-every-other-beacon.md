# S3: A link that loses every other beacon gives no time

Found by a reviewer of the code (a model).

## How it showed

With four channels, of which one for beacons had faded, a thin mine stayed split.

## Cause

A beacon gave the timestamp only of the last one that served its reader, which that reader had always lost.

## Fix

A reader that never echoes two beacons in a row gets all four timestamps. That made five seeds of eight tight, where none was.

Beacons then got three channels of 5 to 7, and six of 8 or more. An echo shows whether its sender heard the last turn, so a device leaves out channels that fail, and says which.
It rests 12 turns between changes, or a neighbour that missed two would listen in the wrong place for good. On eight channels with a tenth faded, 12 seeds of 12 are tight, where 9 were.
With a fifth faded outright, two of four still lose their time for a while.

A unit test then found that a device first known by a message was never greeted, so a link could stay one-way. That is mended too.

## What is left

We had taken the two seeds that stay split on four channels for a fault of the schedule. Counting frames showed a link that has faded on all four in each.
In seed 5 it is from 6 to 8, so 7 is the only way, and no time is owed. In seed 8 it is from 11 to 12. Two ways lead round it, but 12 has only 10 behind it and 13 only 11,
and one source looks exactly like a liar. They would have to vouch for each other before either knows anything.

No rule can allow that. Take another mine, in which 10 and 11 are liars that are not neighbours, each at the end of a tunnel of its own. No sound device there has both in reach, so the assumptions hold.
They can send 12 and 13 every byte that the sound ones would, on a time of their choice, and further liars out of reach can sign whatever 9 or 8 would. So 12 and 13 cannot tell the two mines apart, and a
time given in one is wrong in the other. The split is the safe side.

## Test

`Shunning.*`, `Links.ALinkThatLosesEveryOtherBeaconStillGivesBounds` and `tests/bugs/radio/every_other_beacon_lost.py`. Open: `dead_link_in_a_thin_tunnel.py`
