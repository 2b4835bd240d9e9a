# R2812: A reading outlasts its archive

Found by reading the manual against the code, and now shown on daemons. It is open, and no fix was built.

**Cause.** A gateway lets devices erase retired records for 30 hours after another archive has read them back, so that a daily job is enough. It does not hear of that archive's loss.

| option | why not |
| --- | --- |
| ask that archive at each erasing | With `collect`, devices could erase only during a visit |
| a shorter word from a mirror that follows | It would read all that is retired again every hour. But it could renew the word by only showing its identity, and a new identity could end it. That is the one to try |

**Test.** `tests/bugs/archive/last_copy_is_erased_after_its_archive_is_lost.py`, an expected failure.
