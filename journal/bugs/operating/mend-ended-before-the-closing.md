# `segments mend` ended before the file was closed

Found by a case that failed under load.

## How it showed

`segments mend` said that all was in closed segments, and `segments retire` straight after it retired nothing.

## Cause

The running gateway had begun to close the file, and `mend` left that to it.

## Fix

It waits for whoever is closing.

## Test

`tests/bugs/clients/python_follower_is_not_told_of_a_loss.py` met the race. `tests/bugs/archive/mend_ends_before_the_closing.py` holds the lock.
