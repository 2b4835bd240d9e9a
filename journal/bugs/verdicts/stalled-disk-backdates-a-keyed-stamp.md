# A stalled disk had a keyed stamp called backdated

Found by an independent tester of the core (a model).

## How it showed

After a stall of 170 s, an audit convicted a sound device.

## Cause

The keyed request waited for its look-up while much later ones were sealed.

## Fix

Nothing is sealed that came over 20 s after a request which is still being looked up.

## Test

`tests/bugs/records/stalled_disk_convicts_a_sound_device.py`.

## Cost

None, as the disk could not have saved those.
