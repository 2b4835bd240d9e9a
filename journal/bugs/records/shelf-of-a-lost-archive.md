# The shelf of a lost archive could not be brought back

Found by the drawn histories of `tests/stream/histories.py`.

## How it showed

An archive's disk died after it had retired 24 events that no backup had. The new archive could not attach them. Once they were copied into its folder, `segments mend` called it sound, and they were in no answer.

## Cause

A segment with no list passes for one that is still being written, and was taken in only after ten minutes, by whatever next merged. A damaged one was set aside unread.

## Fix

Mending takes in such a file's items at once, and salvages a damaged one.

## Test

`tests/stream/histories.py`, seed 4.
