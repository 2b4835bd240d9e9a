# T18: The page gives a time after its device has stopped

Found by an independent tester of the clients (a model).

## How it showed

For a quarter of a second a cut-off device was in holdover by its page, and unsynchronized by its socket.

## Cause

The page knew nothing of the limit of 56 s with no witness, nor of the cap on the clock's lead.

## Fix

`as_far_as_backed` holds each outlook against the device's own later answers. What gives out before the horizon is left off, and the page refuses from where it would be tighter. Cutting the whole page short was tried first, but a group interval that gave out would then have taken an assured mine-wide one with it.

## Test

`Timekeeper.AnOutlookKeepsEveryForecastAndGivesNoTimeThatTheDeviceWithholds`
