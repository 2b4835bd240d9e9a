# T30: A page is tighter than its device

Found by an independent tester of the clients (a model).

## How it showed

For the same reading, the page gave 1.1 ms on true time and the device 9.5 ms.

## Cause

By reading: the page joins the bounds at the two ends of its horizon with straight lines, but they step outward in between, when a baseline turns 60 s old.

## Fix

Where a bearing ages within the horizon, the page holds the bands of both ages. Past the horizon it refuses from where the device would be wider.

## Test

`tests/bugs/time/page_after_feeds_stop.py`, and `Timekeeper.AnOutlookIsNoTighterThanTheDeviceAsBoundsOnTrueTimeAge`
