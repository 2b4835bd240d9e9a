# A Python follower was not told of a loss

Found by an independent tester of the clients (a model). In a quiet mine the warning never came.

## Cause

Standard error was read only when a row arrived.

## Fix

It is also read in each quiet second.

## Test

`tests/bugs/clients/python_follower_is_not_told_of_a_loss.py`.
