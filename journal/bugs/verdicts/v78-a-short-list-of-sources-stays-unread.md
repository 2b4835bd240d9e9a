# V78: A short list of sources stays unread

Found by an independent tester of the inquiry's fixes (a model).

## How it showed

It is what the fix of V53 left. Version 0.3 does it too.

## Cause

The torn line becomes a source with no kind, which no later reading matches.

## Fix

A damaged list is an unread part of its archive, and the torn line is not copied. A copy whose list goes on from the sound lines settles it. A last line with no newline counts as torn.

## Test

`tests/bugs/inquiry/short_list_of_sources_stays_unread.py` and `tests/inquiry/test_any_sources.py`.
