# A stranger fills a newcomer's memory

Found by an independent tester of the guards (a model).

## How it showed

A radio offered 250 MB of zeros, and the daemon ended with `std::bad_alloc`.

## Cause

The roster was put together on the heap.

## Fix

All past 4 MiB goes to a file with no name. Checking the header first would not do, as anybody can copy it. Every 1,024th update's signature is now checked too, so that unsigned ones cannot fill the index.

## Test

`guards/stranger_exhausts_a_newcomers_memory.py`
