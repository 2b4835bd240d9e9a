# V130: With no feed, `--effective` may be read on the wrong clock

Found by an independent tester of the fixes (a model). Version 0.3 has it too. It is open.

## How it showed

The mine's clock was 20 s ahead of the computer's, from which the operator read `--effective`. A lone record from 8 s before that did not verify.

## Why it is open

Nothing says which clock the operator read. The first form of [the rule](../../archive/a-revocation-has-a-date-on-each-clock.md) took the computer's, and another tester (a model) showed that one 40 s slow then let a thief's record from after a right
`--effective` verify. The two commands are the same. I kept the side that says "cannot tell": the record does not verify by itself, and an archive keeps it, in doubt. `revoke` warns of the gap.
A revocation with no `--effective` is exact, as the device says what its clock read.

## Attempts

Each was built, and run on real daemons against three cases: this bug's; a computer 300 s slow with a right `--effective` of a moment ago (`revocation_on_three_clocks.py`); and that case with a computer 20 s slow and a theft 25 s ago.

| `--effective` is read on | this bug | 300 s slow | 20 s slow |
| --- | --- | --- | --- |
| the mine's clock, as today | fails | passes | passes |
| the computer's | passes | the thief's record verifies | the thief's record verifies |
| the computer's, unless it is in the future by that | passes | passes | the thief's record verifies |

The last passes both cases that are in the tests, but only because their thefts are recent, so it was not kept.
To refuse until the operator says which clock was read would be exact. It needs a new option, and would refuse nearly every such revocation at first, since a mine with no feed always drifts.

## Test

`tests/bugs/host/effective_time_in_a_mine_that_leads.py`, which is expected to fail.

No date decides this any more: see [revocation by covers](../../archive/revocation-by-covers.md), whose tests replace those on clocks.
