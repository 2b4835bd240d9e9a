# R27: Holders did not send up a silent device's stamps

Found by an independent tester of the records (a model) and an independent tester of stress (a model).

## How it showed

A deaf device's stamps were in no archive after 400 s. After a heal a dead one's waited 10 minutes, and behind revoked devices 23.

## Cause

A holder skipped any missing device that it could hear. The gateway named missing devices ever more rarely, the revoked first.

## Fix

A holder skips a device that it hears only the first time that it is named. The gateway starts its turns afresh after a heal, and names revoked
devices last.

## Test

In `src/device/log`: `ArchiveDebt.HoldersSendForADeviceThatIsHeardButDeaf`.
