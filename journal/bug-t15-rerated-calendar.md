# T15: A calendar that is rated late turns time back

Found by an independent tester of timekeeping (a model).

## How it showed

Clocks were set right after the daemons started, and the roster then rated them `battery`. After a power cut, time was 24 to 30 s earlier, as synchronized.

## Cause

Instants were saved against the calendar's reading at the start whatever its rating, and believed by the rating at the next start. A running timekeeper never took up the new rating.

## Fix

The disk has a calendar only while that is rated and watched. A new rating takes effect at once, from the latest reading. The saved state is version 3. A version 2 disk does not say under which rating it was written, so it is believed as before.

## Test

`DurableState.ACalendarThatWasSetBeforeItWasRatedCountsOnlyAsItHasRunSince`
