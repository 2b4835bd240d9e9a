# C11: No group once counters pass 4.6 years

Found by a reviewer of hostile input (a model).

## How it showed

Every first line was refused as malformed.

## Cause

A line's counter was read with a limit of 2^57 ns, where beacons allow 2^58.

## Fix

Both have the same limit.

## Test

`Line.IsReadAtAnyCounterThatABeaconCanCarry`
