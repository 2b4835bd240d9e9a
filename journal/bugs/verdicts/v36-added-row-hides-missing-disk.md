# V36: A row added after a seal hid a missing disk

Found by reading, by an independent tester of the inquiry (a model).

## How it showed

In a test, two unsigned rows made `audit --root` drop its `missing disk`.

## Cause

A seal lets an archive grow, and nobody signs the rows that say which disks were read.

## Fix

While the sources are as they were sealed, only those rows that the seal covers count. Whoever adds a source as well is shown by the audit's words that the
root does not cover what was collected later.

## Test

`tests/inquiry/test_custody.py`: `test_a_word_added_after_a_seal_does_not_hide_a_missing_disk`.
