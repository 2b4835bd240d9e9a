# R148: Stamps that 0.2 had archived never get their third copy

Found by an independent tester of the operator's tools (a model).

## How it showed

Stamps that 0.2 issued with two copies reached two archives. After the upgrade they stayed on two disks, and `short_of_copies` was 0.

## Cause

What an old row of the index calls archived was read as collected, and a collected entry is owed no copies. But 0.2 put there what gateways had signed for, too.

## Fix

Only those of them that are gone from the disk count as collected.

## Test

`Upgrade.WhatAReleaseHadArchivedButNotErasedIsStillOwedItsCopies`, in `src/device/log`.
