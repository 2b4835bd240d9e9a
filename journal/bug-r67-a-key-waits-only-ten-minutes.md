# R67: A retry key waits only ten minutes

It is a part of R10. A reviewer of the tests (a model) asked for it to be shown by itself.

## How it showed

A device with an empty disk met nobody for 1,000 s, and then stamped a repeated key again.

## Cause

It stops waiting for neighbours after ten minutes.

## Fix

An empty disk that has met nobody waits without end, and saves that. R60 had ruled this out, as a first start looked the same. The mark of L40 now tells most of
them apart.

**Still open:** once a neighbour has answered, holders that are away are waited for ten minutes. Nothing tells them from destroyed ones, and to wait for those
would stop keyed stamps after a fall until somebody revokes them. An old or salvaged store that is alone waits ten minutes too. A power cut behind a fall can
cost a page, and that device must not stop stamping for good.

## Test

In `src/device/log`: `RetryKey.WaitsOverTenMinutesWhileAnEmptyDiskHasMetNobody`. What is left is in
`RetryKey.DISABLED_WaitsOverTenMinutesForHoldersThatAreAway`.
