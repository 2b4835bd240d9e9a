# R61: A disk that was briefly full forgot keys

Found by an independent tester of these fixes (a model).

## How it showed

Another file filled the disk for 5 s, and 95 of 160 keys of freed stamps stamped twice.

## Cause

A full disk kept keys in a quarter of its store, which had just been freed. This came with the first fix of R31.

## Fix

It goes by the most room that it has had since the start. A device that starts on a disk which other files have filled can still drop all but 4,096.

## Test

What is still open is in `RetryKeys.DISABLED_ThoseOfErasedStampsStayThroughAStartOnADiskThatOtherFilesFill`.

In `src/device/log`: `RetryKeys.ThoseOfErasedStampsStayWhileOtherFilesFillALargeDisk`.
