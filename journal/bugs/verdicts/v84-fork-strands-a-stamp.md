# V84: With two histories, a stamp reached neither archive

Found by an independent tester of the operator's tools (a model).

## How it showed

A destroyed device's holders were of the other history of the roster. One archive set its stamp aside, and the other refused their disks.

## Cause

A source whose roster was of another history was not read at all, though holders keep copies from both.

## Fix

It is read, and each entry is judged by the archive's roster. `collect` names the other history and exits 1. Its seals are left.

I first left the source's line with no problem, as each entry that is set aside is a fault. One by a device that only the other history enrolled is not, as a tester of the change (a model) showed. The line stays `unread`.

## Test

`tests/bugs/inquiry/forked_holders_give_up_their_copies.py`
