# A stamp between a start and a fall could not be traced

Found by an independent tester of the core (a model).

**How it showed.** A device started, stamped, and was cut off within one round of 20 s. It ran on, and with every disk at hand `trace` had too little evidence.

**Cause.** Its first trail had no links, and took the place of [its early links](v396-stamp-between-two-power-cuts.md).

**Fix.** Early links are not replaced by fewer than two. If the first trail has fewer, they are signed ahead of it, in the form that a later start would have given them.

**Test.** `tests/bugs/records/stamp_between_a_start_and_a_fall_has_no_trace.py`.
