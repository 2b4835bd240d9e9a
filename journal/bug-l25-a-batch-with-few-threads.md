# L25: A batch with few threads

Found by an independent tester of the clients (a model).

## How it showed

With 8 tasks allowed, 20 stamps were issued and 11 written or named.

## Cause

The records are written by a pool of threads, and failing to start one throws after the stamps are issued.

## Fix

Open: no fix has been tried. The work should go on with the threads that there are.

## Test

`tests/bugs/host/batch_with_few_threads.py`
