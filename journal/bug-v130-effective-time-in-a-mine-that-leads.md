# V130: With no feed, `--effective` may be read on the wrong clock

Found by an independent tester of the fixes (a model). Version 0.3 has it too. It is open.

## How it showed

The mine's clock was 20 s ahead of the computer's, from which the operator read `--effective`. A lone record from 8 s before that did not verify.

## Why it is open

Nothing says which clock the operator read. The first form of [the rule](a-revocation-has-a-date-on-each-clock.md) took the computer's, and another tester (a model) showed that one 40 s slow then let a thief's record from after a right
`--effective` verify. The two commands are the same. I kept the side that says "cannot tell": the record does not verify by itself, and an archive keeps it, in doubt. `revoke` warns of the gap.
A revocation with no `--effective` is exact, as the device says what its clock read.

## Test

`tests/bugs/host/effective_time_in_a_mine_that_leads.py`, which is expected to fail.
