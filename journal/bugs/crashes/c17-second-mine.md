# C17: A second mine stalls stamps

Found by an independent tester of reported faults (a model).

## How it showed

With two mines on one Ethernet, up to 40% of stamps waited over 3 s, and some ended in doubt.

## Cause

Pieces and answers named a device but no mine, so the other mine acknowledged them.

## Fix

They carry two bytes of the authority's key. With that, 40,234 stamps all had three copies, the slowest in 0.12 s. One pair of mines in 65,536 still shares a tag. Beacons have none: a foreign one fails its MAC.

## Cost

Two bytes in each piece and answer, and version 4 of the radio protocol.

## Test

`HostileAir.AnotherMineNeitherDeliversNorAcknowledges`
