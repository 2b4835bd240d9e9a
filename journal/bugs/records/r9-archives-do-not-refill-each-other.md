# R9: Archives do not refill each other

Found by a reviewer of the records (a model).

## How it showed

Two gateways lost their disks an hour apart, and 232 of 320 erased records were gone.

## Cause

Only devices filled an archive, and they had erased those records.

## Fix

Each gateway sees to it that all it has is in one other archive. It passes over its archive when any archive's edition changes, when a gateway comes or goes, and every six hours.
Of each log it asks what the others have, and sends its partner the rest, with receipts, forks and the latest checkpoint. It uses the request by which a batch already reaches a partner, so the
cable's format is unchanged. The pass is in the core, where seeded tests reach it; the archive only lists and reads.

A pass waits three minutes for a gateway that has gone. Without that, a rolling restart would copy each archive into the next.
A gateway reports its archive as failing while no other will take its entries, or once it has been sending for ten seconds, so that nobody takes the second disk away too soon.

A gateway that has reached no other by cable for three minutes makes the same pass by radio, with the up to three gateways to which it has a way. It sends the request that any holder of a log sends, so
nothing is new on the air, and the receiver cannot tell the two apart. Adverts give it their editions.

## Options

| who acts | why not |
| --- | --- |
| The issuer fetches its entries back, and sends them up again | All goes twice over the radio, needs the room that the erasing made, and fails for a dead issuer |
| With no cable, devices erase nothing | Their disks fill, and they refuse stamps |
| The emptied gateway asks for its share | It does not know what it had |

## Limits

By radio it goes one message at a time, carries no second entry of a fork, no checkpoint and no entry of over 16 kB, and `mine` is never healthy in such a mine. A gateway that lies about what it has is believed. What only `collect` adds (marks of whose disk was read, damage, notes, an entry of over 63 kB) is not passed on.

## Test

`SecondArchiveTest.*`, `ArchiveDebt.ArchivesThatAreLostInTurnCostNoErasedRecord`, `KeptArchiveTest.ItGivesAnotherArchiveAllThatItHas`, `tests/bugs/host/archives_refill_each_other.py`. By radio: `SecondArchiveTest.GatewaysWithNoCableRefillEachOther`, `Upload.GatewaysWithNoCableRefillEachOtherAlongALossyTunnelWithReceipts`

## Cost

After a gateway restarts, each reads its logs through once, and asks one question for each over the cable. Nothing goes over the radio while a cable works.
