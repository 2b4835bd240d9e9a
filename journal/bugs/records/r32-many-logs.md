# R32: Many logs refused copies and burned the processor

Found by an independent tester of stress (a model).

## How it showed

With 3,520 logs an idle daemon used 20 to 30% of a core. Past 4,096 it refused every new log.

## Cause

Each test for room walked all logs, and the device's own counted against the limit.

## Fix

Totals are kept as they change. Own logs are not counted, and the limit is 65,536. The same daemon uses 0.7%.

## Test

In `src/device/log`: `ManyStarts.ADevicesOwnLogsTakeNoPlaceFromItsNeighbours`.
