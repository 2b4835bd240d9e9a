# V54: A revocation voided a record in an old sealed excerpt

Found by a tester of the fix of V6 (a model).

## How it showed

The last release verified it, and this one did not.

## Cause

An older excerpt does not say whether it was sealed, and the fix took it for unsealed unless it was countersigned.

## Fix

For one that does not say, the dates of its sources alone decide.

## Test

`tests/inquiry/test_revocation.py`: `test_only_what_nothing_places_before_the_update_is_void`.
