# O71: Revoking a name again revokes another device

Found by an independent tester of the operator's tools (a model).

## How it showed

Devices were named 1 to 8. Once "3" was revoked, `revoke 3` shut out device 3, whose name is 4.

## Cause

A revoked device's name was forgotten before the search for an ambiguity.

## Fix

It still makes a number ambiguous.

## Test

`DeviceList.ANameThatIsAlsoANumberIsNotGuessedAt`

## Cost

None.
