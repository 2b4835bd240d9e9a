# V3: Moved receipts, and findings that a sealer adds

Found by a reviewer of the inquiry (a model).

## How it showed

Receipts that were filed under another entry passed `audit --root`, and a false stamp verified. A line added to a manifest put a sound stamp in doubt in
every bundle.

## Cause

A receipt's digest does not cover its row's key, and nothing held the two together. A seal's manifest was checked only for what it left out.

## Fix

A receipt in another place than it names is damage, in both verifiers, so the seal reports it gone. A seal is passed over if its manifest has a finding, a
count or a stretch that the archive does not bear out.

A stamp whose sealed receipts are gone is in doubt for every command, as they may have spoken against it.

## Test

`tests/inquiry/test_custody.py`: `test_receipts_that_are_moved_are_missed` and `test_a_seal_whose_manifest_adds_a_finding_is_not_passed_on`.
