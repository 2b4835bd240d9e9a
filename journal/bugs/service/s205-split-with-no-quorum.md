# S205: Restarts in a split leave a slow margin

Found by the simulator.

## How it showed

Four minutes after a split with no quorum had healed, intervals were 124 ms.

## Cause

Voters that restarted took it that they had voted until then, and had only holdover to bound that by.

## Fix

A voter saves that it has stopped voting, and the others vouch for leases up to then. [The design](../../time/margins-that-outlast-their-cause.md) has the options and the cost.

## Test

`recovery/split_with_no_quorum.toml`
