# S12: A heal discards the surviving time

Found by an independent tester of timekeeping (a model).

## How it showed

Four devices that had kept the time joined nine that had lost it, and there was never a lease again.

## Cause

Voters that could grant nothing still counted as a quorum, which outranked the pedigree.

## Fix

A quorum does not count for a guessed time while voters say that the earlier one is unknown. The rule leaves out groups on disks or a kept time, as one restarted voter would make those lose their rank. The survivors' bounds also [pass between neighbours](../../hosts/passing-on-the-time.md).

## Test

`tests/bugs/time/heal_keeps_the_surviving_time.toml`
