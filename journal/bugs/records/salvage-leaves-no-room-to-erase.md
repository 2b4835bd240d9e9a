# A salvage left no room to erase

Found by an independent tester of the records (a model).

## How it showed

After one bad page on a small disk, every stamp and every erase failed.

## Cause

The journal holds the room for erasing, and was set aside with the damaged store.

## Fix

When that room is lacking, an old journal with no commit to undo is deleted.

## Test

`tests/bugs/records/salvage_leaves_no_room_to_erase.py`.

## Cost

None.
