# V109: A write that no list tells of is not missed

Found by a model, as what is left of a find by an independent tester of the fixes (a model).

The list of contents is then too short, and the only file that could show it is gone. To trust no list where the volume is gone would leave every such archive unsound for good, even beside a whole copy.
The next write by this version makes the list whole. See [the decision](../../archive/decision-unread-parts.md).

## Fix

A list is not trusted where a gateway may have written past it:

- A gateway of version 0.3 lists itself only when it starts. The first program of this version that finds such a line leaves a mark, which stays until that gateway starts as this version.
- A gateway's archive is copied in use, so the list that is kept apart may be older than a folder. It counts only with the one beside the volume.

Cost: such an archive that loses a device's whole folder leaves an `unread` that only a new archive cures. That is V107.

## What is left

A `collect` may still write past a list: one of version 0.3 that is killed before it lists its sources, or any that runs while the archive is copied.
With that volume destroyed, the archive is, byte for byte, the one from before that `collect` with the same volume destroyed. The case is made just so.
No rule can clear the second and not the first, and to clear neither would leave every archive with a lost volume unsound for good. No source that the archive lists has lost anything, and the sources of the unfinished `collect` are as if never read.

To clear neither was then built, for a volume that is gone or empty. The case passed, but three tests of sound work failed, one of them on three seeds: not even a whole copy cured such a fault. A volume that is cut short would have needed the same. It was undone.

## Test

`test_nor_if_a_gateway_may_have_written_past_its_list` in `tests/inquiry/test_any_sources.py`. Open: `tests/bugs/inquiry/unlisted_write_is_not_missed.py`.
