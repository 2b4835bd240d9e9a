# T19: The first rate's error stays

Found by an independent tester of the promises (a model).

## How it showed

Sixteen daemons on one oscillator ran up to 6.8 ppm from it. Twelve simulated ones with 300 µs of jitter run 2 to 3 ppm from theirs on four seeds of six.

## Cause

Each device fits its prediction to the first group's rate, and the ensemble steers only by changes. The first rate is put right only if it is over 5 ppm out.

## Fix

Open, and no cure was built. Predictions could fade within minutes while the mine is young. But fixed predictions are what holds liars to 1 ppm, and an input is capped at 20 ppm, so the result would be no mean either. A lower threshold would found the first group again on noise.

## Test

`Timekeeper.DISABLED_MeshTimeRunsWithCrystalsThatAreAllAlike`
