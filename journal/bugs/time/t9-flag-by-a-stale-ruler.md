# T9: A stale ruler accuses a sound device

Found by a reviewer of timekeeping (a model).

## How it showed

Two members failed a minute apart, and the first was accused once it was sound again.

## Cause

Claims were held against bounds on a ruler that no news had renewed, which were the echo of the first fault.

## Fix

A ruler that has been silent for 20 s counts against nobody.

## Test

`tests/bugs/time/flag_by_a_stale_ruler.toml`
