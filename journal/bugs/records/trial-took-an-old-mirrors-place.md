# A trial took the place of a mirror of 0.5

Found by an independent tester of the operator's tools (a model), in a fix of this release.

## How it showed

While the mine's mirror was stopped for its upgrade, a scratch one with its key emptied the gateway.

## Cause

Version 0.5 names no archive, so the next that its key named was taken for it.

## Fix

A mirror says whether 0.5 began its archive, and only such a one inherits that place.

## Test

`tests/bugs/archive/trial_empties_a_gateway_after_an_upgrade.py`.
