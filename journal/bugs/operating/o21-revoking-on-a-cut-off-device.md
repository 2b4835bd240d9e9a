# O21: Revoking on a cut-off device

Found by an independent tester of the operator's tools (a model).

## How it showed

Three voters of seven were revoked, with exit 0. With the link up it refused.

## Cause

A census with too few answers is taken as proof that the quorum is gone, and then anything is allowed.

## Fix

Only the roster or `--alive` can show that a quorum is gone. If too few answer a census, `revoke` and `retire` refuse, unless those that do not answer are too few for a quorum as well, and enough voters stay in good standing. Refusing always stopped a revocation after a real loss.

## Test

`tests/bugs/radio/revoke_on_a_cut_off_device.py`
