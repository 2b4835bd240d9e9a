# T8: An assurance of `wait` is broken

Found by a reviewer of timekeeping (a model), and the sweep.

## How it showed

The page gave ±22 ms inside a GO for 2.3 ms. Assurances also ended at a dispute, a new era, or when an unchecked clock proved to have jumped.

## Cause

The page takes the worst of its horizon, and covered an anchor 2.4 s earlier still, while forecasts allowed for one round. The search for a width's peak missed a second rise. Disputes and eras dropped all forecasts.

## Fix

Forecasts are proven for a round and a horizon more, and kept for a horizon more. The page gives out at its horizon where it would have had to cover early. A dispute and a new era wait for the forecasts already given, and an unchecked clock gives none.

A first try only moved each promise's end by the horizon. Sweep seeds 17, 129 and 181 then broke forecasts: grounds that were chosen in the last moment of their term served a round beyond what had been checked.

Putting the era off brought two bugs of its own. A stamp took its era from the newest roster, and did not verify: the log is given the timekeeper's. And neighbours that were still in the old era did not warn an empty disk, which went back by minutes. They warn while they wind up, and until they see a group with a lease. The sweep, `faults_eras` and an independent tester (a model) found these.

The cost: a new era begins up to a minute late on a device that has just forecast, and usually 30 s. The simulator's watch excuses neither disputes nor eras. The eight sweep seeds that showed it break no forecast.

## Test

`Timekeeper.AnOutlookKeepsEveryForecastAndGivesNoTimeThatTheDeviceWithholds`, `tests/bugs/time/forecast_on_an_unchecked_clock.toml`, `tests/bugs/time/era_keeps_forecasts.toml`
