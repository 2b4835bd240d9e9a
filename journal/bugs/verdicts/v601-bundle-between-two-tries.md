# V601: A bundle between a retired try and its retry fails

Found by an independent tester of the archive (a model).

**How it showed.** `bundle` exited 1 on a sound archive, and both verifiers said that records were left out. No retired segment was named.

**Cause.** A sealed try's leaf has the times of all its event's tries, so the span needs it. What a retired segment leaves has only its own times.

**Fix.** Whenever the proof needs an item that an archive with retired segments lacks, `export` and `bundle` name the time to attach. A fresh root would verify, but nobody has sealed it. Widening the retired times would make each gateway judge its archive to retire.

**Test.** `tests/bugs/inquiry/bundle_between_two_tries_is_refused.py`.
