# O25: Freed stamps that an archive lost

Found by an independent tester of the operator's tools (a model).

## How it showed

20 stamps were in no archive and on no device. `mine` said Healthy, and `unrefillable` was 0.

## Cause

A visiting collector's word counts for ever, and does not say which archive it wrote to.

## Fix

Collected entries that a gateway had, and then says that it lacks, are named until some archive has them again.

## Test

`tests/bugs/records/freed_stamps_that_an_archive_lost.py`
