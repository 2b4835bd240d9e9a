# T15: A calendar that is rated late turns time back

Found by an independent tester of timekeeping (a model).

## How it showed

Clocks were set right after the daemons started, and the roster then rated them `battery`. After a power cut, time was 24 to 30 s earlier, as synchronized.

## Cause

Instants were saved against the calendar's reading at the start whatever its rating, and believed by the rating at the next start. A running timekeeper never took up the new rating.

## Fix

The disk has a calendar only while that is rated and watched. A new rating takes effect at once, from the latest reading. The saved state is version 3. A version 2 disk does not say under which rating it was written.

It was at first believed as before, and an independent tester of these fixes (a model) turned time back 44 s across an upgrade. Its instants count only if the roster has always said `battery`. It is also rewritten at once, as a second start could believe what the first had refused. The cost: a mine that was rated later, and has no feeds, needs a new era if it is upgraded all at once.

## Test

`DurableState.ACalendarThatWasSetBeforeItWasRatedCountsOnlyAsItHasRunSince`, `Timekeeper.AnEarlierReleasesCalendarCountsOnlyIfItWasAlwaysRated`
