# Threads with alarms shut each other out

Found by an independent tester of the control room (a model).

## How it showed

600 threads of one client took all of the daemon's connections, and another program's alarm was in doubt.

## Cause

An earlier fix let alarms pass the client's turnstile with no bound.

## Fix

They have one of their own, of 64 places.

## Test

`fleet/many_alarm_threads_shut_each_other_out.py`.

## Cost

None.
