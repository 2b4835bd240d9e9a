# T80: A new era starts on the time of neighbours that are still in the last

Found by the sweep, seed 34001821.

## How it showed

A mine with no calendars and no feed ran a day behind, lost its time, and was given a new era. That era began a day before its own date, on the old time line.

## Cause

The checker was suspected first, as the start was an earlier era's time. But an era is the cure for too early a date, and takes the last one's time only if that is ahead. So the checker is right.

Devices enter an era up to a minute apart, as each first keeps its forecasts. Those that were already in it took the opinions of orphans that were not. These had the best pedigree, so their group outranked the one on the era's date.

The same mistake was in the bounds on mesh time that neighbours pass on after a blackout. A device with no bounds took those of two neighbours in another era for its own era's, and a bound does depend on them.
That was found by reading, and shown in a unit test.

## Fix

A neighbour's opinion and its bounds count only in its own era. Beacons said only whether the era was odd, which cannot tell a part that missed two eras. They give its number.

That costs nothing in the first two eras, and a byte in each beacon from the third.

## Test

`Opinions.ThoseOfAnotherEraCountForNothing`, `PassedMarks.BoundsOnAnotherErasTimeAreNotTaken`, `scenarios/faults/sweep/seed-34001821.toml`
