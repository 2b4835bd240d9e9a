# V106: Sources in `lost+found`, or in the archive's folder, are skipped

Found by an independent tester of the operator's tools (a model).

`collect` looked into no litter, and took anything under its target for the target. It now searches `lost+found` and hidden folders, and reads a named folder that is not one of the archive's own.
A tester of that fix (a model) found that it then read a bad copy from the trash, which spoilt a new archive. A source there is now only named.
Another found that this missed a home folder's trash, so it goes by any folder on the way.

Other testers had read that it ignored a disk's `roster.copy`. It now uses that where the daemon would.

Test: `test_every_source_under_a_folder_of_disks_is_read` in `tests/inquiry/test_coverage.py`, and `test_a_disk_whose_roster_is_damaged_gives_its_copy` in `tests/inquiry/test_any_sources.py`.
