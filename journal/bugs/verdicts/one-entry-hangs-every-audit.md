# One entry hung every later audit

Found by an independent tester of the guards (a model). A liar's entry at place 2^40 - 2 made `audit` and `bundle` spin.

## Cause

A job ended beyond the last place, which a set of ranges cannot pass.

## Fix

Jobs end at the last place.

## Test

`tests/bugs/guards/one_entry_hangs_every_audit.py`.
