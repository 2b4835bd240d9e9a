# A request could be played again after its receiver restarted

Found by reading the fix that brought seals.

## How it showed

It did not. An old acknowledgement, played again, could have had a holder erase copies that had since been made anew.

## Cause

Only the receiver's memory made a seal count once.

## Fix

The seal covers the receiver's epoch, which ends when that memory does. Senders take it from beacons and adverts, so it mostly costs nothing. A counter of the sender's would have had to be saved by each receiver, and the mine's time is unknown to a device that is restoring.

## Test

`Fetching` in `src/device/log/stranger_test.cpp`.

## Cost

One more round trip to a far holder for its first acknowledgement, and to anybody after 256 such requests.
