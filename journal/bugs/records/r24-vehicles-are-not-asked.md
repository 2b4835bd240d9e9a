# R24: An empty disk did not ask vehicles

Found by an independent tester of the records (a model).

## How it showed

With both holders parked in reach, 0 of 20 stamps came back, and all keys stamped twice.

## Cause

Only fixed neighbours were asked what they hold.

## Fix

Vehicles are asked in the first minute, and whenever they come once the disk is known to have been lost.

## Test

In `src/device/log`: `RetryKey.ComesBackFromVehicles`.
