# A sound retried event was in doubt in its bundle

Found by an independent tester of the inquiry (a model). The archive was right, and a bundle of 2 s around the event was not.

## Cause

The excerpt lacked the stamp that dated the second try's start.

## Fix

The excerpt holds that stamp. It is now the nearest to the try, and not the start's first, as an excerpt also holds all that lies between.

## Test

`tests/bugs/inquiry/bundle_doubts_a_sound_retried_event.py`.
