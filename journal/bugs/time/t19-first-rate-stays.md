# T19: The first rate's error stays

Found by an independent tester of the promises (a model).

## How it showed

Sixteen daemons on one oscillator ran up to 6.8 ppm from it. Twelve simulated ones with 300 µs of jitter run 2 to 3 ppm from theirs on four seeds of six.

## Cause

Each device fits its prediction to the first group's rate, and the ensemble steers only by changes. The first rate is put right only if it is over 5 ppm out.

## Fix

No mean lies beyond all of the oscillators. For five minutes after a first lease with no feed, a device that finds mesh time there makes no prediction, and votes for the difference from their mean. The datum turns by those votes as by any others.
A liar in reach can only hide the error, and a mine whose rate is within the range of its crystals is not turned at all.

On 30 seeds of the test, the rate 150 s after the start is within 0.41 ppm of the crystals'.

| idea | why not |
| --- | --- |
| Let predictions fade within minutes while the mine is young | Fixed predictions are what holds liars to 1 ppm |
| Steer every young mine to the voters' plain mean | Nine liars move that by several ppm, and so does one in a small room |
| Measure for longer before the first lease | It takes 100 s more on a network, at every cold start |

Where crystals differ, the first rate can still be a few ppm from their plain mean. So can any mean that leaves out a liar.

## Test

`Timekeeper.MeshTimeRunsWithCrystalsThatAreAllAlike`
