# Two full gateways held an alarm up

Found by an independent tester of the records (a model).

## How it showed

It took 328 s to reach a third that worked.

## Cause

A gateway that refused the alarm still answered its call.

## Fix

For two minutes after such a refusal, calls pass it by.

## Test

`tests/bugs/records/full_gateways_hold_up_an_alarm.py`.

## Cost

None.
