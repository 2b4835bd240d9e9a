# V71: A late seal of a gateways archive

Found by an independent tester of the inquiry's fixes (a model).

## How it showed

It is what the fix of V41 left. Version 0.3 does it too.

## Cause

A seal is dated by its sources, and a gateway's line is dated when its daemon started.

## Fix

`seal` adds a dated line to the sources of a gateway's archive, unless it is sealed as it stands. For seals that lack one, and for a wrong clock, a seal also counts as late for any entry whose
own true time is after the signing: no seal is older than what it covers. Such a record is in doubt, and not void, because a backdated signing looks the same.

## Test

`tests/bugs/inquiry/late_seal_of_a_gateways_archive.py`
