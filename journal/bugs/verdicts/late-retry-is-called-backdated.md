# A late retry convicted a sound device of backdating

Found by an independent tester of the inquiry (a model). A saved capture was sent after 170 s, as the manual advises, and the audit said NOT SOUND.

## Cause

The check went by the counter of a stamp that names no instant.

## Fix

A stamp that says that its capture was too old, and has no time, is not backdated. It keeps the caution `unwitnessed`.
`refuted_record_fails_every_command.py` had used this very conviction as its refuted record. It now uses a clone's.

## Test

`tests/bugs/inquiry/late_retry_is_called_backdated.py`.
