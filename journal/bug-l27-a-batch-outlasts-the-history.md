# L27: A batch outlasts the history

Found by an independent tester of the clients (a model).

## How it showed

16,384 captures were stamped in one call after 118 s. After 60 s all had a time.

## Cause

A capture's age is judged when its turn comes, and the history has no slack for the wait.

## Fix

Open: no fix has been tried. The history should outlast the limit by the time that a batch may wait.

## Test

`tests/bugs/host/batch_outlasts_the_history.py`
