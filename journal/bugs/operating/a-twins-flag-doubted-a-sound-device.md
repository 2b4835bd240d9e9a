# A twin's flag put a sound device in doubt

Found by a model that read the manual and the journal for what they admit.

## How it showed

Two branches each enrolled a device under one number. After the merge, one's flag put the other's stamp in doubt.

## Cause

An accusation names only a number.

## Fix

Where two devices had the number, a flag is not held against a start that others heard and its accuser never did, if that accuser heard another. Putting the key in accusations would change their format, and mend no old archive.

## Test

`suspects/twins_flag_doubts_a_sound_device.py`.

## Cost

If the journals that show who heard whom are lost, both stay in doubt.

**Since then.** The case failed again when the faulty twin accused itself, as a device hears no start of its own number. Such a flag now names the start that logged it, and counts against another only if some device heard both.
