# V76: A recent old disk hides lost stamps

Found by an independent tester of the inquiry's fixes (a model).

## How it showed

With that disk left out of `collect`, the timeline warns.

## Cause

A disk is known to be restored only by a longer journal elsewhere, or by stamps three minutes past its last trail. The refilled log then covers the
start.

## Fix

Only the device can know, so its disk keeps a row for each log of its own that it got back. `collect` does not count such a log as read from its own disk. If the original disk is
collected too, that still covers it. Stores of earlier releases have no such row, and go by the old signs.

## Test

`tests/bugs/inquiry/recent_old_disk_hides_lost_stamps.py`
