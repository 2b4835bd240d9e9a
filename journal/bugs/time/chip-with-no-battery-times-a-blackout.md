# A chip with no battery, or one that lost its date, times a blackout

Found by an independent tester of timekeeping (a model).

## How it showed

Stamps of ±100 ms missed by the whole blackout when the other chip came late, the disk was full, or a chip with no date was set. They missed by 0.6 s when one chip was loaded from the other.

## Cause

A missing chip was ignored. The list of chips was a file of its own, and was deleted when it could not be written. Chips could differ by a second at no cost. A lost date was treated like a late driver.

## Fix

[The chips are saved with the instants, and judged together](../../hosts/chips-judged-together.md).

## Test

In `time/`: `late_battery_chip_is_not_heeded.py`, `full_disk_forgets_the_battery_chip.py`, `chip_with_no_battery_is_believed.py` and `chip_that_lost_its_date_is_believed.py`. `ChipChoice.ABlackoutIsMeasuredRightlyOrNotAtAllSoLongAsOneChipRanOn`.
