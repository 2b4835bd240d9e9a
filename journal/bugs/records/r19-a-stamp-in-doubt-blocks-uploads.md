# R19: A stamp in doubt blocked uploads

Found by an independent tester of the records (a model).

## How it showed

0 of 300 earlier stamps were archived, and the mine sent 2,100 frames a second.

## Cause

An entry that the disk had refused counted as stored, so empty batches were sent for it without end.

## Fix

Entries that are not yet written are in a set of their own, and are not sent from the disk.

## Test

In `src/device/log`: `FullDisk.AStampInDoubtKeepsNoOtherFromTheArchive`.
