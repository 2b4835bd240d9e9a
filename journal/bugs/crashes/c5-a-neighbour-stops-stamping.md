# C5: One neighbour stopped stamping

Found by a reviewer of the records (a model).

## How it showed

One that named invented logs stopped every keyed stamp. One that stamped much filled a disk of 12 MB, and 0 of 20 own stamps were issued.

## Cause

Each new claim wiped out a holder's failures. Copies were limited by fixed sizes, whatever the disk's.

## Fix

Failures are counted for each holder, and only a real entry clears them. After three, its claims hold keys back only if something else bears them out,
and for ten minutes at most. Copies leave 16 MiB free, or as much as they take. One asker has 16 of a holder's 128 places, and 64 of a gateway's
2,048.

A first version excused a fetch whose claim had been replaced meanwhile, so a liar that listed its logs anew each second still won.

## Test

In `src/device/log`: `OneLiar.*DoNotKeepRetryKeysWaiting`, `OneLiar.OneAskerCannotFillAllThePlacesOfASlowHolder`,
`FullDisk.CopiesLeaveRoomForTheDevicesOwnStamps`.
