# R90: A revoked gateway hid lost records

Found by an independent tester of the operator's tools (a model).

## How it showed

300 stamps were collected into a gateway's archive and freed. The gateway was destroyed, revoked and replaced, and the mine read Healthy.

## Cause

Collected entries were named as missing only if the same gateway said that it lacked them.

## Fix

A gateway that loses its standing has taken back its word too. A device cannot tell which archive a collector used, so this also names records that are safe in
another, until they are merged.

## Test

In `src/device/log`: `ArchiveDebt.CollectedRecordsThatARevokedGatewayHadAreNamed`.
