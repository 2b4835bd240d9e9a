# Retiring a gateway turned INCOMPLETE into SOUND

Found by an independent tester of the inquiry (a model). The same old backup, which lacked an alarm, passed once its gateway was retired.

## Cause

The check passed over any device that is no gateway today.

## Fix

Its archive is held to the date at which the authority signed that it had left service. So an archive that ended well before that stays incomplete for the time between, which is all that can be known.

## Test

`tests/bugs/inquiry/old_backup_of_a_former_gateway_is_sound.py`.
