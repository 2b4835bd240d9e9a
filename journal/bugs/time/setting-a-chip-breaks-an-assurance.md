# Setting a chip breaks an assurance

Found by an independent tester of timekeeping (a model).

## How it showed

A device was unsynchronized 1 to 3 s into an assurance of 30 s.

## Cause

It started again to go by the new chip.

## Fix

Once it has had a time it never does. Its calendar runs on by the raw clock, and the saved note ties the new chip to that.

## Test

`time/setting_a_chip_breaks_an_assurance.py`
