# L27: A batch outlasts the history

Found by an independent tester of the clients (a model).

## How it showed

16,384 captures were stamped in one call after 118 s. After 60 s all had a time.

## Cause

A capture's age is judged when its turn comes, and the history has no slack for the wait.

## Fix

The history lasts 150 s: the two minutes, and the 30 s for which a client waits by default. That costs a quarter more memory for it.

## Test

`tests/bugs/host/batch_outlasts_the_history.py`
