# V601: A bundle between a retired try and its retry fails

Found by an independent tester of the archive (a model).

**How it showed.** `bundle` exited 1 on a sound archive, and both verifiers said that records were left out. No retired segment was named.

**Cause.** From reading: a sealed try's leaf has the times of all its event's tries, so the span needs it. What a retired segment leaves has only its own times.

**Fix.** Open, and not yet tried. The cutter knows that it lacks a needed item, and could name the retired segments.

**Test.** `tests/bugs/inquiry/bundle_between_two_tries_is_refused.py`.
