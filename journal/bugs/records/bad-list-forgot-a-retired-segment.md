# A bad index made a retired segment impossible to attach

Found by an independent tester of the archive (a model).

## How it showed

After one bad sector in a `.list`, 100 shelved stamps could not be attached, and `segments mend` deleted the file when it was moved back by hand.

## Cause

A retired segment with a bad list counted as damaged, and was replaced by an empty one.

## Fix

It stays retired, and bears on all time until it is attached. A sound file that a mended segment replaces is taken in, which also rescues archives that 0.5 has already mended so.

## Test

`tests/bugs/archive/bad_list_forgets_a_retired_segment.py`.

## Cost

None.
