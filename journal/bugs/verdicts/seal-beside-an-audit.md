# A seal during an audit gave false faults

Found by an independent tester of the archive (a model).

## How it showed

The audit said that 114 items under the new root were gone.

## Cause

Seals were listed after the snapshot was taken.

## Fix

They are listed before it, and the logs are held only against those.

## Test

`tests/bugs/archive/seal_beside_an_audit_is_a_fault.py`.

## Cost

None.
