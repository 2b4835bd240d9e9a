# A new era takes the time from a fresh capture

Found by an independent tester of timekeeping (a model).

## How it showed

In an anchored mine, a capture under 4 s old was stamped with no bounds at all.

## Cause

Past readings were loaded only as the process started, forgotten at a new era, and refused if of another.

## Fix

They are kept as they are made, and one of another era keeps its bounds on true time. A record is of one era, so in a mine with no feed such a stamp still has no time.

## Test

`time/capture_before_a_new_era_has_no_time.py`; `time/capture_of_the_last_era_verifies.py`
