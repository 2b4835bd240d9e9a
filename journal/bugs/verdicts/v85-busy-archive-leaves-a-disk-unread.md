# V85: A busy archive left a sound disk unread for good

Found by an independent tester of the operator's tools (a model).

## How it showed

`collect` gave up on a disk as a reader held the volume. The device ran on, and was later read whole. The fault stayed.

## Cause

A disk's fault is cleared only by a file with the same digest, which is right only if the disk was damaged.

## Fix

If the disk gave every row that was asked for, its line says how long each of its own logs was. A whole reading of a disk or device whose logs go as far settles it.

I first let any whole reading of that device clear it. A tester of the change (a model) cleared it with a new unit's disk. A running device that was cut short had the same hole, and has the same cure.

That in turn looked only at what one `collect` had read, so a merge, or a device that had been freed, left the fault for good. It now goes by the spans that the archive has from that disk, which are written last.

## Test

`test_a_disk_that_the_archive_could_not_take_is_mended_by_a_later_state_of_it` in `tests/inquiry/test_any_sources.py`.
