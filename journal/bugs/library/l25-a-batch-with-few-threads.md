# L25: A batch with few threads

Found by an independent tester of the clients (a model).

## How it showed

With 8 tasks allowed, 20 stamps were issued and 11 written or named.

## Cause

The records are written by a pool of threads, and failing to start one throws after the stamps are issued.

## Fix

The records are written through `run_jobs`, which runs a worker on the calling thread if none can be started. The inquiry's commands use it too.

## Test

`tests/bugs/host/batch_with_few_threads.py`

## Cost

None.
