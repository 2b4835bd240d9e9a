# C71: A bad page on a full disk

Found by an independent tester of the records' fixes (a model).

## How it showed

It gave no time in 75 s, `get` failed, and a core spun. It came with the rule that a salvaged read proves nothing absent (R16, R25), which stays, as
lost records are worse.

## Cause

Each try to salvage counts as a loss, even one that fails for want of room, and the log reads its index again at once after any loss.

## Fix

Damage counts as one loss when it is found, and as one more when a salvage has replaced the file. A salvage that found no room is tried again only once there is
more.

That alone did not bring the time back. The bad page was one of SQLite's index, and also held the keys of the owner's row and of the timekeeper's, so the whole
disk seemed to fail. A result now says when its error is lasting damage to one part. That part is passed over after 30 s, and a saved state in it counts as
lost, as after a salvage.

That caused a worse bug, which an independent tester of these fixes (a model) showed. The device ran on with an empty index even after every row was salvaged. Its
earlier stamps reached no archive, and it told a neighbour that it held nothing. An index that was passed over is therefore read again, each 30 s and after a
salvage, and until it is whole the device lists its copies to nobody.

Reading from a salvaged copy in memory was considered. It would serve `get` too, but a store can be larger than the memory.

## Test

`tests/bugs/records/bad_page_on_a_full_disk.py`, and in `src/host/store`: `FullDisk.ABadPageCountsAsOneLossUntilThereIsRoomToSalvage`.
In `src/device/log`: `Salvage.AnIndexThatWasPassedOverDeniesNothingAndIsReadOnceItCanBe`.

## Cost

The time comes 30 s later than it did in 0.3.
