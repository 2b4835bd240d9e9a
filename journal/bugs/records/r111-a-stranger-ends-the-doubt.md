# R111: A stranger ends an empty disk's doubt

Found by an independent tester of these fixes (a model).

## How it showed

One neighbour had named the two missing holders. A vehicle came by, and the key stamped twice within seconds. A new fixed device did the same.

## Cause

Once two devices had answered, it took two to say that anybody was missing, though the second had never met the device.

## Fix

One neighbour's word is enough. It lapses only after ten minutes, and only if two other fixed neighbours knew the device and do not bear it out.

Another tester (a model) found two holes in that:

- A vehicle named the posts that it had driven away from, so an empty disk waited for devices that it had never heard. A vehicle's names are not taken.
- A restart forgot the names, and the key stamped twice if the one neighbour was then away, or outvoted by two that had met the device only since. An empty disk writes at once whom it waits for,
  and after a restart those names do not lapse.

## Test

In `src/device/log`: `RetryKey.WaitsOnOneNeighboursWordThoughAStrangerKnowsNothing`, `.DoesNotWaitForThoseThatAVehicleHasLeftBehind` and
`.WaitsThroughARestartThoughTheOnlyNeighbourThatKnewIsAway`.

## Cost

After a lost disk, a lying neighbour can keep keyed events in doubt for ten minutes. Where fewer than three knew the device, it can until it is revoked. If the device
restarts meanwhile, it waits until those that were named answer or are revoked.
