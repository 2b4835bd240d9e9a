# `explain` and `trace` named the wrong issuer after a merge

Found by an independent tester of the inquiry (a model). They said pump where `verify` said fan.

## Cause

They took the log's number for the device.

## Fix

All commands name an issuer through `describe_issuer`.

## Test

`tests/bugs/inquiry/explain_names_the_wrong_device_after_a_merge.py`.
