# R45: A clean stop loses trails

Found by an independent tester of the core (a model).

## How it showed

With eight clients stamping, the waiting trail was not on the disk after 6 stops of 15. With no clients it was after 10 of 10.

## Cause

The daemon flushes once and returns. The disk's queue lets out one write at a time, so behind one in flight the flush waits for ever.

## Fix

After the flush the daemon hands the device its disk's results, and nothing else, until no write is out, for up to 5 s. Running the whole loop was
rejected, as clients would keep it busy. After a suspend it does the same, at the last reading from before.

## Test

`tests/bugs/host/clean_stop_writes_everything.py`

## Cost

A stop takes a commit or two longer.
