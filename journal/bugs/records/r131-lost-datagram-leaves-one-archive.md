# R131: A batch that the cable loses stays in one archive

Found by an independent tester of the clients (a model).

## How it showed

The cable dropped everything for 4 s. A stamp of that moment was erased on the word of `collector_key`, under Healthy, and was lost with one gateway's disk.

## Cause

A partner that left a batch unanswered was passed over, and the second copy was left to the issuer, which tries after five minutes if it still has the entry.

## Fix

The gateway passes over that issuer's logs ten seconds later, as for R130.

## Test

`Upload.ABatchThatTheCableLosesSoonReachesASecondArchiveWithoutItsIssuer`

## Cost

One question over the cable for each of that issuer's logs.
