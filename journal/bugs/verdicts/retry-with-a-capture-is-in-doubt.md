# A retry with its capture put the event in doubt

Found by an independent tester of the inquiry (a model). Both tries had the right time, yet `compare` exited 1, and the second verifier refused an honest bundle. A later try with no time could also displace one that had the capture's.

## Cause

A signed capture counted only if its try had no time. The two verifiers also differed on whether such a stamp dates its own start.

## Fix

Every try with a signed capture counts under that start, in both programs. Among those, one with a time comes first.

## Test

`tests/bugs/inquiry/retry_with_a_capture_is_in_doubt.py`.
