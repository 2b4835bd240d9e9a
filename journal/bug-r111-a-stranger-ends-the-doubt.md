# R111: A stranger ends an empty disk's doubt

Found by an independent tester of these fixes (a model).

## How it showed

One neighbour had named the two missing holders. A vehicle came by, and the key stamped twice within seconds. A new fixed device did the same.

## Cause

Once two devices had answered, it took two to say that anybody was missing, though the second had never met the device.

## Fix

One neighbour's word is enough. It lapses only after ten minutes, and only if two other fixed neighbours knew the device and do not bear it out.

## Test

In `src/device/log`: `RetryKey.WaitsOnOneNeighboursWordThoughAStrangerKnowsNothing`.

## Cost

After a lost disk, a lying neighbour can keep keyed events in doubt for ten minutes. Where fewer than three knew the device, it can until it is revoked.
