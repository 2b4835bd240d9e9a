# R80: Later receipts replaced or hid the first

Found by reading, while mending R70.

## How it showed

Both holders lost their disks and signed again, and the issuer's first receipts were gone. After many later holders, the archive got only later receipts.

## Cause

A receipt's row is keyed by its holder. A read takes seven receipts, and a message three, in the order of the holders' numbers.

## Fix

A holder's first receipt stays, unless it dates nothing. An entry keeps five, and two more if those may be first ones that come back. The earliest are sent.

## Test

In `src/device/log`: `FirstReceipts.AreNotReplacedByThoseOfHoldersThatHaveLostTheirDisks` and `.AreNotCrowdedOutByThoseOfManyLaterHolders`.
