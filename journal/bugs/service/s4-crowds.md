# S4: A group cannot cross a crowd

Found by a reviewer of the code (a model).

## How it showed

With 16 neighbours each, two groups stayed side by side. Sixty devices on one channel had no time.

## Cause

Partners were chosen blindly, so at the front nobody had two in the better group.

Sixty beacons fill half of one channel. Messages queued among them, and each move to a better slot caused others.

## Fix

A device that hears of a better group from one neighbour takes up to four more partners.

A room whose beacons take over 44% of the round is packed: any free slot will do, introductions go in turn, and messages keep to the end of the round and wait while the air is three quarters full.
Sixty are tight after 120 to 220 s on four seeds, at 70 to 80 µs, but on one of them the lease then runs out. Packing from 42% or less kept it on all four, and cost a smaller room its lease: see S63. The parts were not measured alone.

## What failed

Letting votes go first, as elsewhere on one channel, and asking before each. They filled what the beacons leave, and on one seed of four the lease ran out.

## Maps that filled the room

Later changes, which we did not tell apart, left sixty their time on only 5 seeds of 12. Counting frames showed 50 to 100 maps a second for minutes, beside 10 of votes. Each device kept its lower classes to a ninth of its time,
which is no limit among sixty. Votes that are late then go by two carriers, which the room cannot hold. So in a packed room on one channel, those classes rest in proportion to the slots that are packed.

| | sixty, idle: keep their time | first time after, s | fifty, after a burst: keep it |
| --- | --- | --- | --- |
| before the later changes | 9 of 10 | 115 to 256 | not run |
| after them | 5 of 12 | 116 to 286 | 0 of 4 |
| maps for all wait for room | 3 of 5 | | |
| rest 4 times their air for each slot | 3 of 8 | 96 to 295 | 0 of 2 |
| 10 times | 7 of 8 | 72 to 128 | 2 of 2 |
| 16 times (chosen) | 14 of 15 | 48 to 88 | 4 of 4 |

The price is that each device there sends a frame of health, far copies or uploads only every few seconds.

## What is left

Sixty that also stamp, at half a stamp a second or in a burst, lose their time, and none of their stamps reaches an archive within 120 s. That is as it was, and [S94](s94-a-packed-room-is-unheard.md)'s fix did not mend it. Nor did sending no vote twice: five seeds were
still in holdover for half of the time or more, as beacons leave a third of the round, and greetings and stamps fill that.

With the first form of that fix, sixty idle ones keep their time on 29 seeds of 30, against 26, though four take 195 to 275 s to get it. Fifty keep it through a burst on ten seeds of ten. Five of those still leave stamps unissued over three minutes
later: 1 to 4, and once 27.

## Test

`tests/bugs/radio/group_crosses_a_crowd.toml`, `sixty_in_one_room.toml`, `sixty_on_another_seed.py`, `burst_in_a_packed_room.toml`, and `Contention.InAPackedRoomMapsRestForEverybodyButOnlyOnOneChannel`. Open: `sixty_in_a_burst.py`
