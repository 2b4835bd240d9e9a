# Time is given before it is saved

Found by an independent tester of power cuts, and one of suspected faults (a model).

## How it showed

A cut within one commit of the first time turned it back by 3,578 s. After 150 s of unwritable disks, a new era turned it back by up to 119 s.

## Cause

Nothing held the time under the ceiling on the disk.

## Fix

[A time needs a saved ceiling](../../time/a-ceiling-before-the-time.md).

## Test

`power/first_time_is_given_before_it_is_saved.py`; `suspects/unsaved_time_runs_backward.py`; `Restart.NoFailedWritesAndNoBlackoutTurnTimeBack`.
