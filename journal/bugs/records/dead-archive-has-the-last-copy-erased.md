# A dead gateway's old word had the last copy erased

Found by an independent tester of the core (a model).

**How it showed.** A holder was off during `collect --free` into a gateway's archive. The gateway died with that archive, and stayed down. The holder came back 150 s later, and erased the only copy.

**Cause.** The issuer trusted the archives' last answer at any age, unless a gateway said otherwise.

**Fix.** For entries that a gateway had, it passes a collector's word on only in the 30 s after that visit, or the 16 s after a gateway's round. Rounds come anyway, and show a changed archive, so this needs no more questions. Without the first rule, no holder could be freed of such entries during an outage.

**Cost.** A holder that misses the visit is freed up to 40 s later. During an outage it keeps archived entries until a gateway is back, or it is collected from itself.

**Tests.** `tests/bugs/records/dead_archive_has_the_last_copy_erased.py`, and `LateHolder.*`. [What is left](paused-holder-erases-the-last-copy.md) is R802.
