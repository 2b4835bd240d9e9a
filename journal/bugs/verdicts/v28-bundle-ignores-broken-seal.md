# V28: `bundle` ignored a broken seal

Found by an independent tester of the inquiry (a model).

## How it showed

It said SOUND and exited 0, where `audit` and `export` exited 1.

## Cause

It reported only the excerpt's findings.

## Fix

It counts those about the archive's seals too.

## Test

`tests/inquiry/test_custody.py`: `test_a_bundle_tells_of_a_broken_seal`.
