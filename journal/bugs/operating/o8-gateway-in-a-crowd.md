# O8: A gateway in a crowd calls sound devices dead

Found by an independent tester under stress (a model).

## How it showed

With no fault, 12 to 16 of 30 devices were silent, and some stamps were in no archive.

## Cause

A device took its count of hops from any sender of an advert, but can send only to partners.

## Fix

Adverts count only from peers, and of those the nearest sixteen are kept.

## Test

`Relay.OneThatIsHeardButDoesNotHearIsNoWay`
