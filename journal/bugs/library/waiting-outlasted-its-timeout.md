# `--wait-delivered` outlasted its timeout

Found by an independent tester of the clients (a model).

## How it showed

With 100 files, a timeout of 5 s and a daemon that hung, no record was written after a minute.

## Cause

Each stamp was asked after for a second, even past the deadline.

## Fix

Once one is undelivered and the deadline is a second past, the rest are reported as unknown.

## Test

`fleet/waiting_batch_outlasts_its_timeout.py`.

## Cost

None.
