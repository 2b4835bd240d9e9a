# V89: An archive that was mended from its disks stayed NOT SOUND

Found by a tester of the inquiry's fixes (a model).

## How it showed

A volume was cut short. The archive and every disk were collected into a new one, which kept the `unread` fault.

## Cause

Only another copy of that archive could clear it.

## Fix

All of its own sources do, by their digests. See [decision-unread-parts.md](../../archive/decision-unread-parts.md). A damaged volume of a gateway's stays a fault, as devices may have erased what it held.

## Test

`test_a_damaged_archive_is_mended_by_all_of_its_own_sources_and_by_no_fewer` in `tests/inquiry/test_any_sources.py`.
