# R10: A retry key stamped twice

Found by a reviewer of the records (a model), and six more cases by an independent tester of these fixes (a model).

## How it showed

After a cut in the middle of a restore; when an empty disk started before its holders; and after a doubt on a full disk and a restart out of reach.

## Cause

A key was taken to be new after 12 s, or after three failed fetches, whatever was still missing.

## Fix

The disk has a saved mark, "may lack entries". It is set when the disk is empty, salvaged or found old, and when a full disk leaves an entry with the
neighbours alone. While it is set, a new key is in doubt. It clears once at most one neighbour is missing and what the others hold is back, or after
ten minutes. An empty disk does not know its neighbours, so those that answer say whom they miss, and each device saves its list of them. A holder
that stops answering is waited for if a signed entry or a second holder bears it out.

The first version had four wrong guesses, which the tester showed. It kept an entry with keys from the neighbours while the disk was full, so a
restart lost it. It wanted two neighbours to miss each holder. It took a disk with no entries for an empty one. And it waited without end when alone,
so such a device never stamped a keyed event.

The cost: a device with an empty disk that is out of reach, even at its very first start, leaves keyed events in doubt for ten minutes. Events with no
key are stamped at once.

**Still open:** holders that are away for longer, or that only the empty disk cannot reach, and a disk that takes no write at all when it leaves an
entry with the neighbours. So is an old disk that starts out of reach with no sign of its age.

## Test

In `src/device/log`: `RetryKey.*`. What is left is in `RetryKey.DISABLED_WaitsForHoldersThatOnlyTheEmptyDiskCannotReach`.
