# V79: A stray store hides packed disks

Found by an independent tester of the inquiry's fixes (a model).

## How it showed

It is what the fix of V55 left. Version 0.3 does it too.

## Cause

The store makes that folder a device's, in which other files are expected.

## Fix

A store with no key beside it, among other devices' folders, leaves that a folder of disks. Everywhere else a file is named if its ending says that it is packed or an image.
On a disk that is mounted whole, the operating system's folders are left out of that, or every such disk would fail.

My first list of those was too short: Debian has `/initrd.img` and `/var/backups/alternatives.tar.0`, as a tester of the change (a model) showed. The test has both.

Narrowing the endings for that let `x.7z.001` pass in silence, so those two files are listed by name.

## Test

`tests/bugs/inquiry/stray_store_hides_packed_disks.py`, and `test_what_is_packed_on_a_whole_disk_is_named_unless_it_is_the_systems` in `tests/inquiry/test_any_sources.py`.
