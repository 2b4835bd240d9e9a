# O15: `revoke` ignores `--date`

Found by an independent tester of the operator's tools (a model).

## How it showed

A revocation took the computer's clock, however wrong, even with `--date`. It was also dated before its census, which can take minutes.

## Cause

`--date` was read only for a new era.

## Fix

`revoke` and `retire` take `--date`, and sign after the census. They refuse a date that is ten minutes before the sealing, or that far from the device's bounds on true time.
The last update's date is no limit, as one signed by a fast clock would then stop all revocations.

## Test

`test_a_revocation_is_dated_by_date_and_never_long_before_the_sealing` in `tests/roster/test_commands.py`
