# R43: Pauses keep a dead holder

Found by an independent tester of the core (a model).

## How it showed

The issuer was paused for 3 s every five minutes. After 13 minutes its stamp still had two copies beside two idle neighbours. With no pauses the third
was made at 650 s.

## Cause

A holder's silence is capped by how long the device has listened without a break, and that goes back to zero at any gap of 2.3 s.

## Fix

The time spent listening in vain is added up across pauses. A holder that is not heard in the first three minutes after a start is given up, so
nothing has to be saved.

## Test

`tests/bugs/records/pauses_keep_a_dead_holder.py`

In `src/device/log`: `NearDebt.ADeviceThatPausesOrRestartsEveryFewMinutesStillReplacesADestroyedHolder`.
