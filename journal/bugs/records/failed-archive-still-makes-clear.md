# A failed archive still made stamps clear

Found by an independent tester of the records (a model).

## How it showed

27 minutes after one of two archives lost its disk, a stamp within one fall was clear.

## Cause

Any advert kept its gateway counted.

## Fix

An advert says that the archive has failed. `ArchiveWatch::undoubted` leaves it out at once, and it is then replaced as a silent one is. The first try doubted every gateway that was not archiving, so a lost surface link made the mine report its whole history as exposed. The test `Falls` caught that.

## Test

`tests/bugs/records/failed_archive_still_makes_clear.py`.

## Cost

While an archive's disk is full, stalled or failing, stamps that rest on it are reported as exposed.
