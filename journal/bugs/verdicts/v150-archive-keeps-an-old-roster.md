# V150: A quiet gateway's archive does not learn of a revocation

Seen by reading, by an independent tester of the operator's tools (a model), and borne out on real daemons.

## How it showed

After `revoke` and `install` on a gateway, the archive's roster was still the old one 30 s later. `verify --archive` judges by that roster.

## Cause

The roster was saved only with the next batch of records.

## Fix

The gateway saves it at its next look at the archive, within about 3 s.

## Test

`tests/bugs/host/archive_learns_of_a_revocation.py`

## Cost

None.
