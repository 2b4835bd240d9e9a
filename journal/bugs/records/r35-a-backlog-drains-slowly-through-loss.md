# R35: A backlog drained slowly through loss

Found by a reviewer of the tests (a model).

## How it showed

The test of this had been eased from 3% of packets lost to 0.3%. At 3%, 21 of 400 entries were still owed after 200 s.

## Cause

Each lost batch or answer was waited for 16 s.

## Fix

On mains, while answers have come within a second, the wait is 6 s. The test is back at 3%.

## Test

In `src/device/log`: `Upload.ABacklogIsShownAndDrainsThroughLossOnceTheCableIsBack`.
