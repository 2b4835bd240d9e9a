# V7: A span left out stamps with only a group time

Found by a reviewer of the inquiry (a model).

## How it showed

After a blackout, 45 of the 64 stamps of a minute were neither listed nor counted.

## Cause

A group's time, which lagged by the blackout, was taken to place a stamp outside the span.

## Fix

A stamp with neither mesh time nor true time is counted unless it is listed. The manifest, now version 2, counts them so. The tree of items is unchanged, so old seals still hold. An excerpt that an earlier release cut keeps its low count,
and the second verifier says that it has not checked this.

The same held for a stamp with only mesh time, in a mine whose feeds came late. If any trail shows mesh time over a second from true time, those are
counted too, and do not bound a finding.

## Test

`tests/inquiry/test_timescales.py`: `test_a_span_lists_or_counts_each_stamp_that_has_only_a_groups_time`.
