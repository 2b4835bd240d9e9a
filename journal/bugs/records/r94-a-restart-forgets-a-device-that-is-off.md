# R94: A restart forgets a device that is off

Found by an independent tester of these fixes (a model).

## How it showed

A device at a junction waited over ten minutes for a new disk. After a power cut its holders stayed dark, and a key stamped twice in 4 s.

## Cause

The fix of R81 saves whom a neighbour hears only while that neighbour is a contact, which it stops being after ten minutes of silence.

## Fix

The owner's row keeps those that are gone too, marked so that the device does not wait for them itself. What a neighbour remembers of a device also ages only while that device
is heard and sound. See [who may hold a retry key](../../records/who-may-hold-a-retry-key.md).

## Test

In `src/device/log`: `RetryKey.WaitsAfterAPowerCutThoughTheDeviceWasOffForOverTenMinutes`.
