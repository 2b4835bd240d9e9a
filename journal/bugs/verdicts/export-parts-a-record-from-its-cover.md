# `export` set a record aside without its cover

Found by an independent tester of the inquiry (a model).

**How it showed.** Two covered records of a revoked device were exported under one name. The first was kept under another, and no longer verified.

**Cause.** Only its receipts were renamed with it, so the second record's cover replaced its own.

**Fix.** The cover moves too.

**Test.** `tests/bugs/inquiry/export_writes_over_a_cover.py`.
