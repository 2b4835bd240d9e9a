# R15: A new archive was never filled

Found by an independent tester of the records (a model) and an independent tester of the operator's tools (a model).

## How it showed

A replaced gateway's archive had 0 of 40 stamps after 600 s, and the mine read Healthy. With a revoked collector's word still counted, 5 of 5 were
lost.

## Cause

What a gateway or collector had said was kept until that same signer answered again. A gateway that was heard for the first time started no review.

## Fix

Copies at signers that are revoked or have lost their role are dropped at each start and each new roster. A gateway that is new, back, or silent for
ten minutes starts a review. An archive that leaves reviews unanswered for ten minutes stops counting for whatever is still stored. The gateway
announces an archive that begins to work.

## Test

In `src/device/log`: `ArchiveDebt.ANewGatewayIsFilledOnceTheOldIsRevokedOrGone`, `ArchiveDebt.AThirdGatewayTakesThePlaceOfOneThatIsDestroyed`,
`NearDebt.ARevokedHolderIsReplacedAtOnce`.
