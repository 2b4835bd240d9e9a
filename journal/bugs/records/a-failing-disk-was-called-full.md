# A failing disk was called full

Found by a tester that had not written the code (a model).

## How it showed

One device's syncs failed, with room to spare. It and its neighbours advised `collect --free`, which mends nothing.

## Cause

A holder had one way to decline a copy, whatever the cause.

## Fix

Its statement says if the disk fails with room on it. Neighbours pass it by as before, but do not call it full, and it reports only its disk's error.

## Test

`Room.AFailingDiskIsCalledFullOnlyIfItHasNone`.

## Cost

One flag, which a neighbour of 0.7 passes over, and so still calls it full. So does everybody if a failing disk has under 32 MiB free.
