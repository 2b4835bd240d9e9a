# With three gateways, a failed archive still made stamps clear

Found by an independent tester of the core (a model).

## How it showed

One of the two archives that had a stamp was destroyed, and its gateway said so. `clear` stayed true for about 190 s.

## Cause

Relays pass on the two best gateways' adverts, and one more from a gateway that has just stopped archiving. The daemon said that it had stopped before it said why, so that one advert lacked the mark of a failed archive. And a gateway's partner on the cable need not be among the two that a device hears at all.

## Fix

The reason is set first. A failure also changes the edition that all gateways on the cable share, so each device asks the archives again. One that is silent is asked again at once, and then stops counting.

The first guess was that the issuer only waited too long to doubt a silent archive. With that alone the case still failed, as the issuer never asked.

## Test

`tests/bugs/records/third_gateway_hides_a_failed_archive.py`, and `FailedArchive.*`.

## Cost

Each device asks about its logs when an archive fails, as it already did when one came back.
