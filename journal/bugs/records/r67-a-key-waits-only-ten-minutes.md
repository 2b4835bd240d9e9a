# R67: A retry key waits only ten minutes

It is a part of R10. A reviewer of the tests (a model) asked for it to be shown by itself.

## How it showed

A device with an empty disk met nobody for 1,000 s, and then stamped a repeated key again.

## Cause

It stops waiting for neighbours after ten minutes.

## Fix

An empty disk that has met nobody waits without end, and saves that. R60 had ruled this out, as a first start looked the same. The mark of L40 now tells most of
them apart.

An empty disk also waits without end for holders that are away, through its own and its neighbours' restarts. Somebody has just changed that disk, and can revoke the holders
if they are destroyed, so the error names them. For what only one neighbour says, see R111.

**Still open:** an old or salvaged store waits ten minutes. Here two promises conflict, as nothing tells holders that are away from ones that are destroyed. A power cut behind
a fall can cost a page, with nobody there to act. To wait would leave all that device's keyed events unlogged, and those cannot be made again. Not to wait can stamp twice
the few keys that the page took and that a client repeats, and both entries then sign the same key.

## Test

In `src/device/log`: `RetryKey.WaitsOverTenMinutesWhileAnEmptyDiskHasMetNobody` and `.WaitsWithoutLimitAndThroughRestartsForHoldersThatAreAway`. The lapse of one neighbour's word is in
`.OneNeighboursWordLapsesOnlyIfTwoOthersKnewTheDevice`. What is left, of both kinds, is in `RetryKey.DISABLED_WaitsOverTenMinutesOnAStoreThatIsFoundOld`.

## Cost

A unit that replaces a destroyed one stamps no keyed events until all but one of the others that fell with it are revoked or replaced. That is listed under L40.
