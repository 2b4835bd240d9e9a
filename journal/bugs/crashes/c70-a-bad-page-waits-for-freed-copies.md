# C70: A bad page waits for freed copies

Found by an independent tester of the records' fixes (a model).

## How it showed

Both neighbours had answered, and no keyed stamp was issued in 75 s. The fix of R65 caused it. That fix stays, as a double stamp is worse than a wait.

## Cause

The device waits to fetch back entries that nobody has any more.

## Fix

Once the neighbours have said what they hold, only entries that one of them lists are waited for. The rest count as erased again. Their keys are then lost, as
in R36.

## Test

`tests/bugs/records/bad_page_waits_for_freed_copies.py`, and in `src/device/log`: `RetryKey.ANewOneDoesNotWaitForErasedEntriesThatTheHoldersHaveLostToo`.
