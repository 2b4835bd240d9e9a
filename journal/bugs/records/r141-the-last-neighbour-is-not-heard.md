# R141: The last neighbour to answer is not heard

Found by a model that wrote a test for the lapse of one neighbour's word.

## How it showed

A device lost its disk while its holders were away. Of its three other neighbours only one knew of them, and a repeated key stamped twice after 4 s.

## Cause

The device went on once two neighbours, or half, had said whom they miss. That allows for mute ones, but it also passed over one that was only milliseconds later.

## Fix

All that have answered are waited for, for 15 s after the first.

## Test

`RetryKey.OneNeighboursWordLapsesOnlyIfTwoOthersKnewTheDevice`, in `src/device/log`.

## Cost

After a lost disk, a neighbour that falls silent at that moment holds up keyed events for 15 s.
