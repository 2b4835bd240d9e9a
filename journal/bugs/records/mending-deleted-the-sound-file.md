# Mending deleted the sound file that had the lost rows

Found by an independent tester of the archive (a model).

## How it showed

A sector of a new segment went bad. The gateway rebuilt it from what was left, and deleted the sound open file. 16 stamps were nowhere.

## Cause

The scrub found the damage on an object of its own, so the old file still counted as replaced. Nothing read a segment back before its sources went.

## Fix

A rebuilding also reads every replaced file that is left. No file is removed until its heir has been read back from the disk. A sound file that is put back beside a mended segment, or has no list, is taken in first.

## Test

`tests/bugs/archive/mending_deletes_the_sound_file.py`.

## Cost

Each segment is read once more.
