# R2812: A reading outlasts its archive

Found by reading the manual against the code, and now shown on daemons. It is open.

**Cause.** A gateway lets devices erase retired records for 30 hours after another archive has read them back, so that a daily job is enough. It does not hear of that archive's loss.

| option | why not |
| --- | --- |
| a reading lasts 60 s, as any other word does | [Built](../../../experiments/last-copies/README.md). All 20 stamps were still erased, as the archive was lost within that minute. And devices, which ask only when they need room, would seldom meet the minute of a daily job |
| a reading counts for nothing | Built too, and the case passes. But the gateway cannot tell that history from one in which the archive is sound, so no device could ever erase a retired record. Its disk would fill for good, and refuse new stamps |
| ask that archive at each erasing | With `collect`, devices could erase only during a visit |
| a shorter word from a mirror that follows | It would read all that is retired again every hour. But it could renew the word by only showing its identity, and a new identity could end it. That was not built, and would not help `collect` |

**Test.** `tests/bugs/archive/last_copy_is_erased_after_its_archive_is_lost.py`, an expected failure.
