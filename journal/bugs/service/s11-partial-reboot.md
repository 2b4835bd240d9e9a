# S11: A partial reboot ends mine-wide time

Found by an independent tester of timekeeping (a model).

## How it showed

Three of seven devices were off for 10 s. The other four stayed in holdover, and the three never had a time.

## Cause

Restarted voters could take bounds only from three members, and nothing replaced a datum that had too few.

## Fix

Two members are enough where no calendar is relied on, and bounds also [pass between neighbours](../../hosts/passing-on-the-time.md).

## Test

`tests/bugs/time/partial_reboot.toml`, `tests/bugs/time/two_survivors.toml`
