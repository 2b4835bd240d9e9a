# R3: A survivor stopped stamping

Found by a reviewer of the records (a model).

## How it showed

Five of six devices died. The survivor issued none of 201 stamps, and 137 were in no log.

## Cause

Dead neighbours stayed peers for 44 s, and the issuer took their silence for overload.

## Fix

The radio lists only neighbours that are lately proven both ways. The issuer calls itself overloaded by slow receipts only while receipts are coming
at all. So on jammed air more events are logged and left in doubt, and fewer refused.

## Test

In `src/device/log`: `Refusal.IsNotGivenForABurstWhenNoNeighbourAnswers`.
