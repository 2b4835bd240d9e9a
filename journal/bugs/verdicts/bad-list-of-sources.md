# A damaged list of sources was never mended

Found by an independent tester of the operator's tools (a model).

**How it showed.** After a bad sector in `sources` and a restore, each later backup exited 1.

**Cause.** A restore added the lost lines at the end, and kept the damage.

**Fix.** The backup's lines go in its place, if they are from before its last full reading of this archive and just fill it. At first more than enough would do, and a tester of the fix (a model) showed that the backup's own lines then hid a failed reading: `restore_forgets_a_failed_reading.py`.

**Cost.** Lines that were never backed up cannot be known, and may have told of a failed reading. Their damage stays, and so does the backup's exit code. So does damage in an archive that has been moved since.

**Test.** `tests/bugs/archive/bad_list_of_sources_spoils_the_backup.py`.
