# R61: A disk that was briefly full forgot keys

Found by an independent tester of these fixes (a model).

## How it showed

Another file filled the disk for 5 s, and 95 of 160 keys of freed stamps stamped twice.

## Cause

A full disk kept keys in a quarter of its store, which had just been freed. This came with the first fix of R31.

## Fix

It goes by the most room that it has ever had, which the owner's row saves. The first version kept that in memory, so a start on a full disk still dropped all
but 4,096. A full disk says nothing of its size, so a store that has never seen room, as after an upgrade, drops none.

## Test

In `src/device/log`: `RetryKeys.ThoseOfErasedStampsStayWhileOtherFilesFillALargeDisk` and
`RetryKeys.ThoseOfErasedStampsStayThroughAStartOnADiskThatOtherFilesFill`.

## Cost

A store that is moved to a far smaller disk still keeps 65,536 keys, about 8 MB.
