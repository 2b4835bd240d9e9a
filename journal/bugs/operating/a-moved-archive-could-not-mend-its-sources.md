# A moved archive could not mend its list of sources

Found by reading, after [O991](o991-shared-backup-cannot-mend-sources.md), and now shown on real programs.

**Cause.** A backup knew the archives that it had read only by their paths: in the name of each kept list, and in the lines that date its readings.

**Fix.** Beside each list it keeps that archive's cursor and path. An archive that knows the cursor is that one, or a copy of it, and is mended under its former path. The lines must still just fill the damage. A backup gets the cursor at its next `collect`.

**Test.** `tests/bugs/archive/moved_archive_cannot_mend_the_sources.py`.
