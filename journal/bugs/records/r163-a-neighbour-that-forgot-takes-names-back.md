# R163: A neighbour that has lost its own disk ends a wait

Found by an independent tester of the clients (a model). The fix of R147 caused the form with restarts.

## How it showed

An empty disk waited for its two holders on one neighbour's word. That neighbour got an empty disk too, and the key stamped twice.

## Cause

A neighbour's latest list replaced its earlier one, and nothing shows that it has forgotten meanwhile. The list mixed two things: whom the asker used to hear, and whom the neighbour misses itself.

## Fix

They are two lists. Only the second can be taken back, which is all that R147 needs. The first is saved with the device's own neighbours.

## Test

`RetryKey.WaitsThoughTheNeighbourThatNamedItsHoldersLosesItsDiskToo`, in `src/device/log`.

## Cost

A byte more in an answer to a disk that may lack entries. A liar cannot take back such names either, so they hold as R111 says.
