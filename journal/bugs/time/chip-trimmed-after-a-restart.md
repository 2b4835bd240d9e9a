# A trim of the chips after a restart is not saved

Found by an independent tester of timekeeping (a model).

## How it showed

Chips were trimmed by 0.7 s before restarted daemons had their time back. After a blackout, stamps missed by 0.57 s.

## Cause

A stray was measured from this start's last write, and there was none.

## Fix

A start that restores instants writes them at once.

## Cost

One write at each start.

## Test

`time/chip_trimmed_after_a_restart.py`
