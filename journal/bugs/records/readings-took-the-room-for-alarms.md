# Readings took the room that was kept for alarms

Found by a tester that had not written the code (a model).

## How it showed

On holders that copies had filled, 5 MiB of their own readings left a neighbour's alarm with one copy, though 11 MiB were free. After 16 MiB, the holder's own alarm was refused.

## Cause

There were two rules. Alarms' copies had a quarter of the room for own stamps, which those were free to take. Own alarms had a 32nd of the own stamps' bytes, and nothing below 32 MiB.

## Fix

One floor, sized by the whole store and its free room, that no other stamp or copy may take. Neighbours' alarms may take half of it. Once they have had their quarter of the room for own stamps, each neighbour gets only a quarter of the floor, so a stuck one shuts out neither readings nor others' alarms.

## What failed

With a floor, writes no longer fail, and that was what had a full disk shed old retry keys. A test of a small disk filled up with keys for good. The floor now counts as full too. A floor of an eighth on a store of under 2 MiB still failed that test, so such a store keeps none.

## Test

`Room.ReadingsLeaveSomeForAlarmsOnADiskThatCopiesHaveFilled` and `AStuckNeighboursAlarmsLeaveSomeForReadingsAndForOthersAlarms`.

## Cost

A small disk refuses readings up to a 16th sooner. What each neighbour has had is not saved, so a restart renews it. Journals may still take the floor.
