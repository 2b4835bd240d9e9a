# V37: A bundle from the start of 2017 was refused

Found by an independent tester of the inquiry (a model).

## How it showed

The second verifier refused `bundle --from 2017-01-01 --zone +10`.

## Cause

It knows leap seconds from 2017 in UTC, and tested for an earlier instant by its date in the zone.

## Fix

It tests the instant.

## Test

`tests/inquiry/test_bundle.py`: `test_it_verifies_over_any_span_in_any_zone`.
