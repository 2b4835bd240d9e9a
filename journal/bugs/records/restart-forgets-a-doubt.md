# A restart forgot the doubt of a survey

Found by an independent tester of the core (a model).

## How it showed

About 2 s after a restart, `get` said `clear: true` of a stamp that ten adjacent devices held.

## Cause

The doubt lives in the neighbours' lists. Having heard none yet counted as having heard of no doubt.

## Fix

The survey proves nothing until the device has listened for its neighbours' lists.

## Test

`tests/bugs/records/restart_forgets_a_doubt_of_the_survey.py`, and `Crosscut`.

## Cost

Stamps that rest on a far holder are reported as exposed for 12 s after a start, or up to a minute if lists are lost.
