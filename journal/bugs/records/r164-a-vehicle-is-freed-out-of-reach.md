# R164: A vehicle that is freed out of reach stamps a key twice

Found by an independent tester of the core (a model).

## How it showed

A vehicle made a keyed stamp out of reach, and was collected there with `--free`. It drove back, and later lost its disk among its holders. The key stamped twice.

## Cause

R146's fix spares such entries only on a device that has saved some neighbours, and a vehicle saves none.

## Fix

A vehicle always spares them, unless its disk is nearly full.

## Test

`ErasedKeys.OfStampsThatWereCollectedBehindACutReachHolders`, in `src/device/log`.
