# A pause that a rated chip shows is missed, or loses the time

Found by an independent tester of the core (a model).

## How it showed

Guests were paused for 20 s while their daemons were stopped, and came back 20 s behind, at 9 ms. A pause of 40 s while they ran left no time for good.

## Cause

A start preferred a counter that had run on, and never held it against the chip. A running device dropped its instants once the two had parted by 30 s.

## Fix

A start takes the chip where that has gained on both the counter and the host's date, and a running daemon that sees this starts again. So one rule times a pause as it does a blackout.
Widening to hold both clocks was the first idea. It costs an hour for each second, and the chip is the one that is rated for this.

A host whose date is put right before the chip is read looks like one whose chip was set from that date, as NTP does it. Every clock on it reads the same in both, so only feeds or neighbours can tell.

## Cost

A new boot, and a gap with the basis `calendars`.

## Test

`time/pause_between_two_starts_is_not_seen.py`, `time/long_pause_loses_the_time_for_good.py`, `ChipCalendar.SteppedDates*`
