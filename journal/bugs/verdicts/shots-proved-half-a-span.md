# `shots` proved half a span

Found by a reader of the design (a model).

**How it showed.** Both ends of 50 ms were stamped in one batch. Given only the first, `shots` proved it to ±6 µs.

**Cause.** It looked only at the stamps that were named.

**Fix.** It takes every stamp of the same file in that entry. A record holds its whole entry, so that needs no archive. Other entries are [searched too](shots-proved-half-of-a-long-batch.md).

**Test.** `tests/bugs/inquiry/shots_proves_half_a_span.py`.
