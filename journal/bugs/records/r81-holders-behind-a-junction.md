# R81: A key stamped twice at a junction

Found by an independent tester of the core (a model), and two more ways by one of these fixes (a model).

## How it showed

A device at a junction lost its disk while the two branches with its holders were dark, and a key stamped again in 4 s. After the first fix it still did if the
third branch had restarted too, or once a vehicle answered.

## Cause

Only one neighbour missed the holders, and one may lie. Then: what neighbours remembered was only in memory, and any answer counted as knowing the place.

## Fix

Neighbours save whom each of their neighbours hears, and only a fixed one's answer can end the wait early. See [who may hold a retry
key](../../records/who-may-hold-a-retry-key.md).

## Test

`tests/bugs/records/holders_behind_a_junction.py`, `RetryKey.WaitsAfterAPowerCutForHoldersThatNoOtherNeighbourHears` and
`RetryKey.WaitsThoughAVehicleThatNeverMetTheDeviceAnswers`.
