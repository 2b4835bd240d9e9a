# L24: A flag given false is on

Found by an independent tester of the clients (a model).

## How it showed

Four devices of nine had a group and no mine-wide time, and it exited 0.

## Cause

A flag counts as on if it appears, whatever its value.

## Fix

A flag refuses any value but its own.

## Test

`tests/bugs/host/flag_given_false_is_not_on.py`

## Cost

`--flag=false` is bad usage.
