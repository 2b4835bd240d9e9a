# O991: a shared backup cannot mend a list of sources

**Found by** an independent tester of the last fixes (a model).

**Showed** as a lasting caution after a restore from a backup that also collects another archive.

**Cause**, by reading. `mend_sources` fills a damaged stretch only if the backup's lines fit it, and counts the other archive's lines too. That limit came with the fix of a worse fault, in which a restore erased the trace of a failed reading, so the fix stays.

**Fix.** A backup also keeps the lines of each archive that it collects apart, in `lists/`, and a restore mends with those first. The rule that they must just fill the damage is unchanged. To pick lines from the mixed list until they fit would be a guess, and could hide a failed reading again. A backup gets that file at its next `collect`.

**Test.** `tests/bugs/archive/shared_backup_cannot_mend_the_sources.py`.
