# A full gateway said that it archived

Found by an independent tester of earlier fixes (a model).

## How it showed

With no room for one stamp, `archiving` stayed true.

## Cause

Every device was over its share, so nothing was written, and no write failed.

## Fix

A disk with no room for a commit counts as one that fails.

## Test

`tests/bugs/earlier/full_gateway_says_that_it_archives.py`.

## Cost

Such a gateway serves no reads to other devices until it has room.
