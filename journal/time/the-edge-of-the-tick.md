# Time a blackout by the edge of the calendar's tick

Finding the real-time clock's tick to a millisecond took a simulated blackout with no feed from an hour to 82 s.

**Status:** Partly replaced: undertakings [no longer spread without end](margins-that-outlast-their-cause.md), and a chip with its own crystal [costs less](blackouts-on-two-crystals.md).

## The problem

After a blackout with no feed, voters know their old pledges only by their calendars. Those count whole seconds, so the first lease had a margin of over a second, which closes by 0.4 ms a second: about an hour.
Some 80 groups were also founded at once, as no device knew where it stood, and the group interval took 78 s.

## What was built

A reading proves that the calendar is between it and the next tick. Two passes of up to 33 readings place the tick to a millisecond, in under three seconds, and the saved state is read only then.
Each device also saves its distance from the datum and its slot. These are seconds until 99% of a district with no stamps is within 200 µs, on one seed:

| | groups founded | group | mine-wide |
| --- | --- | --- | --- |
| the edge, the distance and the slot | 1 | 40 | 84 |
| and the slot is kept while the group spreads | 1 | 37 | 82 |
| the first of those, with the feeds up | 2 | 52 | 79 |

Without the second, 800 slots moved in 12 s, and 137 devices took the new datum for lost. With it 16 moved. The three parts of the first row were not measured singly.

## Choices

| idea | verdict |
| --- | --- |
| Aim each reading at the middle of what is known | Not built. Such a reading always agrees with it, so a calendar that is set by 5 ms would go unseen. Each pass starts before the tick can come |
| Save the bracket as found | Each later one would fall a little outside it, and cost a write. It is saved with its own width to spare, and written again when a bracket leaves that |
| Count a finely timed disk as a time that had a lease | It would then start no new seam, and would rank with real survivors. It has a pedigree of its own |
| Write a fresh undertaking every 30 s | It rides the recall's write instead |
| Let an undertaking end 45 s after its write | It would spare the wait after any long blackout, but a disk that cannot be written would stop the votes |

## Real chips

In Linux, `since_epoch` calls `rtc_read_time` at each read, and a PC's driver waits out an update of up to 2 ms. So the chip is read at some instant between the call and its return, and the edge lies between the start of the last
read of one second and the end of the first read of the next. The daemon hands the device that lag, as its loop cannot wait for a bus.

The whole tick had hidden two more terms. A chip has a crystal of its own, so a pledge's rate against the old counter need not hold against it, or against the next boot's counter. And a trimmed chip makes up for its crystal in steps.
The driver of the M41T family gives 4.068 ppm for each unit of trim, which is 512 cycles in 64 minutes. That no step is over half of that, 8 ms, is assumed.
At the default rating of 200 ppm these come to about 60 ms, or four minutes, by calculation. No real chip was measured.

## What is left

An undertaking spreads by 14 ppm for as long as the power is off, which is 50 ms, or two minutes, for each hour.
