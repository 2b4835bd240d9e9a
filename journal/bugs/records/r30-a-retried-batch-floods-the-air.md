# R30: A retried batch flooded the air

Found by an independent tester of the records (a model) and an independent tester of stress (a model).

## How it showed

A batch of 512 that was repeated after a kill took 4.7 MB for 0.6, and left 420 issued stamps in doubt.

## Cause

Each stamp started an attempt of its own to copy its entry.

## Fix

All who wait for one entry share one attempt.

## Test

In `src/device/log`: `RetryKey.ABatchThatIsRetriedAfterARestartIsCopiedOnce`.
