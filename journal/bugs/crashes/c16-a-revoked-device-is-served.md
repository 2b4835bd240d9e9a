# C16: A revoked device was still served

Found by an independent tester of the promises (a model).

## How it showed

Neighbours signed for 20 of 20 of its later records, and the gateway archived them.

## Cause

Neither looked at the asker's standing.

## Fix

Both refuse a revoked sender. Holders can still send up its earlier records.

## Test

In `src/device/log`: `Revoked.ADevicesLaterRecordsAreNeitherKeptNorArchivedButItsEarlierOnesAre`.
