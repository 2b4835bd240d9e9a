# R23: A stalled holder was counted

Found by an independent tester of the records (a model).

## How it showed

`get` said 3 copies, and two disks had the stamp.

## Cause

A statement listed entries whose writes were still out.

## Fix

It lists only what is synced and could last be read. A disk that leaves a request unanswered for 20 s is reported as stalled.

## Test

In `src/device/log`: `Stalled.AHolderIsNotCountedAndSaysSo`.
