# R93: A parked vehicle tells only once whose entries it holds

Found by an independent tester of these fixes (a model).

## How it showed

Two parked vehicles took a cut-off device's stamps for over ten minutes. After a lost disk, a key that was 8 s old stamped twice.

## Cause

The fix of R73 tells the neighbours at the first copy, and whenever the vehicle meets others. They forget it after ten minutes.

## Fix

It tells them again each minute for as long as it takes copies.

## Test

In `src/device/log`: `RetryKey.WaitsForVehiclesThatHaveTakenItsEntriesForOverTenMinutes`.
