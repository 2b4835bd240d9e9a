# Drafts outlasted a cut

Found by independent testers of power cuts and of the code (models).

## How it showed

A cut in `bundle` left a hidden draft on the stick, with 8 events that the next bundle had not chosen. A killed `seal` left its draft for good.

## Cause

Only a draft's own program removed it. Two places swept some, each in its own way.

## Fix

Every living draft holds a shared lock on its folder. A new one that can lock it alone removes the dead drafts for its place. A rule of age was not used, as a seal can take hours and dates can be wrong.

## Test

`tests/bugs/power/cut_bundle_leaks_into_the_next.py`, `tests/bugs/review/killed_seal_leaves_its_draft.py`.

## Cost

A listing of the folder for each draft. Where a folder cannot be locked, as over NFS, nothing is swept.
