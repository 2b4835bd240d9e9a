# O90: GO leaves out a stretch that has a number at only one end

Found by a reviewer of the code (a model). This is how version 0.4 left it. [Zones](../../hosts/zones.md) closed it.

## How it showed

`--place "level 3"` left out `ramp, surface to level 5`, `below level 2` and `level 2 and below`, so a dead device there did not stop a GO. A question of that form left out `level 3` likewise.

## Cause

A place was ruled out if all its numbers were on one side of the question's. An end that has a name, or none, has no number to be on the other.

## Fix

Numbers rule nothing out if the place or the question has a word such as "below" or "surface", or a "to" that does not join two numbers. The rule can only take more devices.
At first the word had to touch the number. A tester of the fixes (a model) showed that this left out `level 2 station to shaft bottom` and `level 2, down to the sump`.

## Why the rest is open

The words are English. `Sohle 2 bis Sumpf` has the shape of `level 2 pump station`, and `portal - level 5` that of `pump - level 5`. To take those would take every level for any other. A GO lists the device, if it is not ready.

## Test

`Place.AStretchWithOneNumberedEndMayReachAnywhere`. Open: `Place.DISABLED_AStretchWithOneNumberedEndIsTakenInAnyWords`

## Cost

`ramp to level 5` and `below level 5` are taken for `level 3` (O74). So are `level 5 access to ore pass` and `level 5, 40 m past the fan`, which have the shape of the tester's places. Which way a word leads is not read, as levels are numbered downwards in some mines and upwards in others.
