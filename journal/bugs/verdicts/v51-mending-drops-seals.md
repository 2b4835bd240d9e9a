# V51: Mending with a roster dropped the seals

Found by a tester of the fix of R44 (a model).

## How it showed

An archive with a damaged roster was collected into a new one, which had no seals.

## Cause

The fix took its volumes directly.

## Fix

The source is opened with the new archive's roster, and read like any other.

## Test

`tests/inquiry/test_custody.py`: `test_a_mended_archive_keeps_its_seals`.
