# One lost journal entry left the mine unhealthy for good

Found by an independent checker of the promises (a model).

## How it showed

`damaged` stayed 1 after every stamp was back.

## Cause

No neighbour has a journal, so nothing could mend it.

## Fix

It counts for ten minutes after it is found.

## Test

`tests/bugs/recorder/one_bad_page_leaves_the_mine_unhealthy.py`.

## Cost

None.
