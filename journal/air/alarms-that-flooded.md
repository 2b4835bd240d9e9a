# Alarms that flooded the air

A late alarm no longer calls for another gateway while the air is slow and its way seems open. On a dense level with four channels, trials of that took unissued stamps from 791 and 1,293 of 1,660 to about 400, and alarms arrive sooner.

## The problem

An alarm with no answer after a few seconds [calls for a gateway](../records/a-lifeline-for-alarms.md). The call and its answers cross a whole level in the alarms' class, every 8 s. On full air every alarm is that late, so 19 alarms kept the level from issuing stamps, and held up each other.

## What was tried

The mine is a dense level of about 50 devices on four channels, with 14 stamps a second and then a blast. Each cell has two seeds. The first four rows are of one build, and the rest of a later one, so compare within each.

| a call is left out | unissued | p90 of an alarm, s |
| --- | --- | --- |
| never | 991, 1,281 | 12, 14 |
| until the gateway has been silent for three round trips | 991, 1,329 | 12, 107 |
| for a minute after one was answered | 602, 906 | 16, 12 |
| always | 292, 394 | 5, 5 |
| never | 791, 1,293 | 10, 29 |
| never, but the wait grows by eight times a hop's delay | 698, 851 | 10, 15 |
| while a hop takes stamps over 0.4 s, and the way seems open | 436, 406 | 9, 4 |
| that or records are slow, with the longer wait | 419, 256 | 7, 6 |
| always | 159, 406 | 4, 4 |

We had expected the second row to be best: do not call while the gateway's statements still arrive. It did nothing. One caller floods the level for all, and some device has always just had its first silence. The pause would also hold up a real call for a minute.

So the rule rests on what every device measures for itself: how long a hop takes. It leaves a call out if that is over three quarters of a round, or records are slow. A relay that turns a request back, or a missed gateway, still causes one at once.

Liars that spoil a call are another matter, and this does nothing for them.
