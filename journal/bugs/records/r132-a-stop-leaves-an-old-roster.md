# R132: A stop leaves an old roster in the folder

Found by the test of the cure for V8.

## How it showed

A daemon was stopped a second after it had taken two updates. `collect` set its last stamp aside, as the folder's roster lacked that version.

## Cause

The file is saved at most every two seconds, and a stop did not wait for that.

## Fix

An orderly stop saves it at once. The cure for two histories names the roster with `--roster`, which also covers a kill.

## Test

`tests/bugs/host/stop_saves_the_roster.py`

## Cost

None.
