# A chip's drift or correction loses the time for good

Found by an independent tester of timekeeping (a model).

## How it showed

Chips passed a second of drift in an outage, or were corrected by 2 s at boot. Only a new era brought the time back.

## Cause

Any second between counter and calendar erased the saved instants, however long it had taken.

## Fix

Rated drift is followed. On Linux, a chip that lands on the host's clock has been set, and the calendar does not follow that. Any other parting, up to 30 s, widens the saved bounds to hold both clocks.
Keeping them by the counter alone would be wrong where the counter is what broke.

## Test

`time/chip_drift_in_an_outage_loses_the_time.py`; `time/chip_set_at_boot_loses_the_time.py`; `DurableState.WhereCounterAndCalendarPartWhatIsCarriedHoldsBoth`.
