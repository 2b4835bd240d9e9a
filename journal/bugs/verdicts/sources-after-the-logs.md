# A timeline beside a `collect` named no missing gateway

Found by an independent tester of the archive (a model).

## How it showed

It lacked a gateway's alarm, and said that it lacked no gateway.

## Cause

The logs were a snapshot, but the list of sources was read afresh.

## Fix

The list is read just before each snapshot, and kept with it.

## Test

`tests/bugs/archive/timeline_beside_a_collect_is_called_whole.py`.

## Cost

None.
