# S6: A group that the voters refuse is never replaced

Found by a reviewer of timekeeping (a model).

## How it showed

After a blackout, a group was founded on a wrong time. The voters refused it, and no device had a time again.

## Cause

Only a better pedigree was a cause, and the refused group kept its rank.

## Fix

A refused group ranks last, and any other time that disks or survivors agree on is a cause: see [passing on the time](../../hosts/passing-on-the-time.md).

Two things were listed with this. In open fault 119, every device that had the time lost power, with calendars that tick in seconds. That is a blackout, and its second of width is the calendars' doubt. Voters pledged to times over 3 s apart, with no quorum for either, are [S42](s42-pledges-far-apart.md).

## Test

`tests/bugs/time/refused_group_is_replaced.toml`
