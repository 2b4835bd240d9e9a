# R38: A copy that nobody could repair stayed damaged for good

Found by the long-life test.

## How it showed

After a salvage, a holder reported damage without end, though two archives had every entry.

## Cause

Its neighbours did not have those entries, and a holder does not know what archives have.

## Fix

A holder whose damage lasts for two minutes asks the archives.

## Test

In `src/device/log`: `LongLife`.
