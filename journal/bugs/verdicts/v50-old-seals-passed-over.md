# V50: Honest old seals were passed over

Found by a tester of the fix of V7 (a model).

## How it showed

A bundle of an archive that the last release had sealed lost its root, if any stamp had only a group's time, as a mine's first stamps do.

## Cause

The fix passed over a seal of version 1 whose count of stamps with no time was lower than the new one.

## Fix

Such a seal is kept. The excerpt carries the rest of the count, and any `uncovered` finding that is new, outside the root. They can only add warnings, and
the second verifier says that it has not checked them.

Seals were still passed over where today's rules flag a stamp that 0.3 did not. Every finding that a manifest of version 1 lacks now goes beside it, in both verifiers. Of 40 seeded mines that 0.3 ran and sealed,
3 were passed over before, and 2 are now. In both, the old manifest has a finding that was false (`backdated`, `flagged`), and the command says so. The test is
`test_an_excerpt_keeps_its_root_and_adds_a_doubt_that_it_did_not_look_for`.

The first test passed on 0.3, where the archive and its excerpt counted too few alike. It now holds the count against the rows.

## Test

`tests/inquiry/test_old_version.py`: `test_an_excerpt_under_its_seal_counts_the_stamps_that_have_only_a_groups_time`.
