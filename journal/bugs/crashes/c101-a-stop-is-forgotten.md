# C101: A daemon that is told to stop starts again after a suspend

Found by an independent tester of the time's fixes (a model), by reading.

## How it showed

A SIGTERM during a hand-over was forgotten if the host was suspended before that ended.

## Cause

A suspend ends the device and starts another, and the signal was known only to the first.

## Fix

The signal is remembered outside the device's loop, so it counts even if that never got to handle it.

## Test

`Serve.ADaemonThatIsToldToStopIsNotStartedAgainByASuspend`

## Cost

None.
