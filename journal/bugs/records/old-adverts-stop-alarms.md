# Old adverts led alarms to gateways that were off

Found by an independent tester of the guards against strangers (a model).

## How it showed

A tape of two gateways kept an alarm from a sound one for 180 s.

## Cause

A round of any age was as good as a fresh one.

## Fix

A round that is over 88 s old when it comes ranks behind all fresh ones, and answers no call. It is not refused, as either clock may be wrong.

## Test

`tests/bugs/guards/old_adverts_stop_alarms.py`.

## Cost

None.
