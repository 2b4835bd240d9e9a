# R84: A vehicle that loses its disk stamps keys twice

Found by an independent tester of these fixes (a model).

## How it showed

A vehicle stamped, drove on, and restarted on an empty disk two hops from its holders. The key stamped again at once.

## Cause

Its holders can be anywhere that it has been, and those that it meets know nothing of them.

## Fix

None is possible, and it is listed under R68. No number of answers shows that a vehicle has heard all its holders, so the only safe rule would stop its keyed stamps for good
after a new disk. The design's assumptions leave it out: a vehicle's reach is no neighbourhood.

## Test

In `src/device/log`: `RetryKey.DISABLED_WaitsWhereNobodyInReachKnowsOfItsHolders`.
