# S131: A wild rate makes a device deaf

Found by `every_other_beacon_lost.py`, when a change to the records moved seed 2 on four channels.

## How it showed

Two devices at the end of a thin tunnel were wide or in holdover from 50 s to 190 s, and tight at 237 s.

## Cause

One of them lost its sources three seconds after it joined a new group. Its rounds then coasted at about 560 ppm from its neighbours'. It expected their turns at its own rate, so 0.3 ms off after one round, and they missed its turns too.
The wider search after four rounds found one beacon in five. That gave no bounds, so the rate was never corrected.

## Fix

A device measures the rate of each neighbour's rounds against its own. If that is over 60 ppm twice running, and alike, it listens by it. With that switched on at 50, 55, 60 or 70 s, the same run is tight after 60 to 78 s.

The fault is rare. Over 500 other cold starts of that tunnel, on three radios, the share of time for which groups were tight rose by at most 0.1 points, which is noise.

It moved seed 1 of the same test onto [S132](s132-rivals-at-a-start.md).

## Test

`Rhythm.ANeighbourIsStillFoundWhileThisDevicesRoundsRunWild`
