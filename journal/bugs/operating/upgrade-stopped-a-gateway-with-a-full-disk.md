# The upgrade stopped a gateway whose own disk was full

Found by a tester that had not written the code (a model).

**How it showed.** Its archive's disk had room, and it took nothing: "cannot write archive-mount".

**Cause.** Opening the archive failed if the note of it did.

**Fix.** The note is kept in memory, and tried again every 10 s.

**Test.** `tests/bugs/storage/upgraded_gateway_with_a_full_disk_takes_nothing.py`.
