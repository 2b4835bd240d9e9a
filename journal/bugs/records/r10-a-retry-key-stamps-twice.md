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

Holders that were up, but that only the empty disk could not reach, were missed by nobody. Neighbours therefore also remember whom the device heard: see [who
may hold a retry key](../../records/who-may-hold-a-retry-key.md). What is left is R36, R67, R68 and R84.

## Test

In `src/device/log`: `RetryKey.*`.
