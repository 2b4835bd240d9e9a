# R160: A restored archive never gets its receipts back

Found by an independent tester of the core (a model). The last fix of R5 caused it.

## How it showed

An archive was backed up between a record and its receipts, and put back later. That record stayed with no witnesses, and the mine read Healthy. Its issuer could then erase the receipts too.

## Cause

A device owed an archive the receipts of a thin entry only if it had never counted that archive for it. That was meant for entries whose receipts cannot make two that date them, which would otherwise be sent for ever.

## Fix

The index now saves which entries those are: an archive was sent all their receipts, and still called them thin. Any other that turns thin is owed again, and is not erased meanwhile.
To keep that set only in memory would send every such entry again after each start.

An independent tester of these fixes (a model) showed that this missed holders. The first to upload a dead issuer's entry always hears "thin", and so never sent its receipt to a restored archive that the other had refilled.
A holder forgets that set at each review, and then sends once more what is still thin.

## Test

`Upload.AnArchiveThatIsPutBackFromBeforeTheReceiptsCameIsSentThemAgain`, `.HoldersRefillAnArchiveWithBothReceiptsWhicheverIsFirst` and `.AnEntryThatHasOnlyOneReceiptIsNotOwedAgainAfterARestart`, in `src/device/log`.

## Cost

One more set at the end of an index row. After an upgrade, each thin entry that is still on a disk is sent once more. An archive's answer shows only whether it has two receipts that date an entry, so the loss of a lone or undated one is still not noticed: see R167.

On `working-district.toml`, seeds 701 to 703, with R161 to R165 and that day's other fixes, 95%, 90.5% and 81% of stamps were archived in 120 s, against 94%, 92% and 82%. The median current was 0.94, 0.96 and 0.94 mA, against 0.94, 0.95 and 0.93.
