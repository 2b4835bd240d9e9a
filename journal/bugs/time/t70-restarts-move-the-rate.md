# T70: Every restart moves the mine's rate

Found by an independent tester of timekeeping (a model).

## How it showed

Five daemons on one oscillator, with no feed, were restarted four times. Mesh time then ran 4 to 15 ppm from that oscillator, for good. No interval was wrong.

## Cause

A new group takes its rate from links that are seconds old. Each device then enrolled in the ensemble afresh, and fitted its prediction to that rate. The [check of a first rate](t19-first-rate-stays.md) ended with the start that began it.
The mismeasured rate was also saved, so the errors of quick restarts added up.

## Fix

The recall holds the device's prediction, so the ensemble turns the rate back. A device that had none yet, and never knew true time, checks the rate again as a young one. A young survey's rate does not replace a saved one.

| five devices, 300 µs of jitter, four restarts, 240 s later | error |
| --- | --- |
| before | over 5 ppm on 7 seeds of 8, and up to 41 |
| with predictions kept, and the check | under 1 ppm on 7 of 8. The last was 13, as a turn is at most 2 ppm in 20 s |
| and the saved rate kept | at most 1.2 ppm on 40 seeds |

## Cost

Three bytes on disk. A disk that is moved to another board brings its prediction along, so the new crystal counts as the old one warmed. Its weight is capped, like any.

## Test

`Restart.NoNumberOfRestartsMovesTheRate`
