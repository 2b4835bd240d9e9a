# V35: A note could rest on a stolen key

Found by reading, by an independent tester of the operator's tools (a model).

## How it showed

It was not seen on real programs. In a test, a note from a landmark that a revocation had voided was still applied.

## Cause

Only a landmark's signature was checked.

## Fix

A note is not used if a revocation reaches back to a landmark's true time.

## Test

`tests/inquiry/tampering_test.cpp`: `NoNoteRestsOnALandmarkFromAfterItsKeyWasRevoked`.
