# R92: A full holder erases a first receipt

Found by an independent tester of these fixes (a model).

## How it showed

An issuer and a holder lost power just after a stamp. The issuer got a late receipt elsewhere, and the archives took that. The holder came back, filled its disk
and erased its own. Two witnesses within 23 ms became one within 29 s.

## Cause

The fix of R70 guards only what a collector frees. An archive says whether it has two receipts, and not whose.

## Fix

The issuer asks any neighbour that has a spared entry for its receipt. One that is earlier than its second goes to the archives.

**Still open:** a holder that erases before it meets the issuer again. It would have to send every receipt up before it erases, or learn from the archives whose
they have. Neither was tried.

## Test

In `src/device/log`: `FirstReceipts.AreFetchedFromAHolderThatComesBackLate`. What is left is in
`FirstReceipts.DISABLED_AreNotErasedByAHolderThatComesBackAfterItsIssuerHasGone`.
