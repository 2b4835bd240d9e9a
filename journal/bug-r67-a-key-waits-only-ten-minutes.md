# R67: A retry key waits only ten minutes

It is a part of R10. A reviewer of the tests (a model) asked for it to be shown by itself.

## How it showed

A device with an empty disk met nobody for 1,000 s, and then stamped a repeated key again.

## Cause

It stops waiting for neighbours after ten minutes.

## Fix

Open. Waiting without end was tried, and a device that first started out of reach then never stamped a keyed event (R60). An empty disk cannot tell a
first start from a lost past. A mark that is made when the device's key is would tell them apart.

## Test

In `src/device/log`: `RetryKey.DISABLED_WaitsOverTenMinutesWhileAnEmptyDiskHasMetNobody`.
