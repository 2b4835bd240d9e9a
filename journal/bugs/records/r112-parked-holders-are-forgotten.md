# R112: Parked holders are forgotten

Found by an independent tester of earlier fixes (a model).

## How it showed

Two vehicles took 20 stamps in a cut of 12 s, and stayed for 11 minutes. They were away as the device started on an empty disk, and all 20 keys stamped twice.

## Cause

A vehicle says for ten minutes that it holds a device's entries. That is when the device replaces one that has left, but it does not replace one that stays.

## Fix

The device names such vehicles in its own signed list of neighbours, for as long as it counts on them.

Another tester (a model) showed that a power cut 10 s later still made the neighbours forget, as their lists waited to share a write. A new vehicle's name is written at once.

## Test

In `src/device/log`: `RetryKey.WaitsForVehiclesThatHaveBeenParkedWithItsEntries` and `.WaitsAfterAPowerCutForVehiclesThatHoldItsEntries`.
