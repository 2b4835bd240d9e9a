# R167: An archive that loses a lone receipt is not sent it again

It is what remains of R160. The model that fixed that found it by reading, and it has been shown only in a unit test.

## How it showed

An archive lost the one receipt of a stamp with two copies. Its gateway restarted, and the receipt was not sent again.

## Cause

An archive says only whether it has two receipts that date an entry, so its answer is the same with one and with none.

## Fix

**None was tried.** The answer would have to count receipts. To send them all again at each review would cost air at every start of every gateway.

## Test

`Upload.DISABLED_AnArchiveThatLosesAnEntrysOnlyReceiptIsSentItAgain`, in `src/device/log`.
