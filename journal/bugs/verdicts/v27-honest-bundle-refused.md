# V27: An untouched bundle was called false

Found by an independent tester of the inquiry (a model).

## How it showed

After damage to a disk, the second verifier said that the audit had a finding with no evidence.

## Cause

An excerpt has no notes of damage, so its audit found a gap where the manifest said `damaged`.

## Fix

An excerpt drops a gap whose places the manifest's losses cover.

Seed 102 of the seeded mines then showed the same with flags: the excerpt joined two runs that the archive told apart by their accusers. So any finding is
dropped whose places those of its kind cover between them.

## Test

`tests/inquiry/test_coverage.py`: `test_a_bundle_of_a_damaged_log_is_true_to_its_evidence`.
`tests/inquiry/test_custody.py`: `test_an_excerpt_adds_no_finding_where_the_manifest_has_that_run_in_two`.
