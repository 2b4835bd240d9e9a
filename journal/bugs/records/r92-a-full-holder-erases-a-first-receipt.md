# R92: A full holder erases a first receipt

Found by an independent tester of these fixes (a model).

## How it showed

An issuer and a holder lost power just after a stamp. The issuer got a late receipt elsewhere, and the archives took that. The holder came back, filled its disk
and erased its own. Two witnesses within 23 ms became one within 29 s.

## Cause

The fix of R70 guards only what a collector frees. An archive says whether it has two receipts, and not whose.

## Fix

The issuer asks any neighbour that has a spared entry for its receipt. One that is earlier than its second goes to the archives.

That left a holder which erases before it meets the issuer again. A receipt that stands in for a lost one is signed after the issuer's restart, so it cannot date the
counter's reading. An archive counts only receipts that do. It therefore calls such an entry thin, and a holder already sends its receipt for a thin entry before it counts
that archive. One more fault came to light: a holder sent nothing if the thin entry was its log's last, and so could not make room.

Sending every receipt before erasing would have tripled the uploads of a mine with full disks. Having the archives say whose receipts they have needs a set for each holder.

## Test

In `src/device/log`: `FirstReceipts.AreFetchedFromAHolderThatComesBackLate` and `.AreNotErasedByAHolderThatComesBackAfterItsIssuerHasGone`.

## Cost

An entry that no neighbour could date, such as one copied over two minutes late, goes up once more from each holder that erases it or stands in for its issuer.
