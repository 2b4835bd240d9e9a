# V600: The next archive takes a retry for the event

Found by an independent tester of the archive (a model).

**How it showed.** A shot was stamped, mirrored and retired. Its issuer lost its disk while its holders were down, and the shot was retried after an alarm. An archive that was begun in between put the shot after the alarm, with exit 0.

**Cause.** Only the archive that retired a try keeps its name. Neither the mirror nor `collect` carries those names.

**Fix.** Open, and not yet tried. The names must travel with the word that records were retired.

**Test.** `tests/bugs/inquiry/next_archive_gives_a_retry_as_the_event.py`.
