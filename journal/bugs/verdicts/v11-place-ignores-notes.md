# V11: A moved device was shown at its old place

Found by a reviewer of the inquiry (a model).

## How it showed

A device that was moved while off stamped before it had the time. Its row had a time after the move, and the old place. Collecting an archive into a new
one dropped its seals.

## Cause

The place went by the stamp's own answer. Seals were never copied.

## Fix

Every command takes the place by the time that notes give. A new archive that is made from one other keeps its seals. Others are not copied, as a
stranger's seal could protect a revoked key's records.

A move is dated in true time, so a stamp that has none gets a caution where its place turns on that date.

## Test

`tests/inquiry/test_live.py`: `test_a_stamp_that_a_note_dates_is_shown_where_its_device_was_then`. `tests/inquiry/test_custody.py`:
`test_a_mended_archive_keeps_its_seals`.
