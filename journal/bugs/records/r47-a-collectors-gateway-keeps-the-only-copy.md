# R47: A collectors gateway keeps the only copy

Found by an independent tester of the operator's tools (a model).

## How it showed

With no fault, the second archive on the cable had 0 of 20 stamps after 400 s, and the mine read Healthy. With no `collector_key` it had all at once.

## Cause

The archiver does not pass a batch on if it is a collector, and devices take a collector's word as enough to stop sending.

## Fix

It passes batches on like any gateway, and a device sends to a second archive whatever only one has.

## Test

`tests/bugs/records/collectors_gateway_passes_records_on.py`

In `src/device/log`: `ArchiveDebt.WhatACollectorsGatewayTakesReachesASecondArchiveByCableOrByRadio`.
