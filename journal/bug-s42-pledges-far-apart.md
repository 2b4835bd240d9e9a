# S42: Voters that are pledged far apart never grant a lease

Found by a reviewer of timekeeping (a model), by reading, with [S6](bug-s6-refused-group-stays.md).

## How it showed

After a blackout, three calendars of six were 10 s ahead. Each half refused the other's time, and no device had a time again.

## Cause

A voter never accepted a time more than 3 s from its pledges, though a margin can cover any gap.

## Fix

Each further 100 s without a pledge allows eight times as much: 24 s, 3 minutes, 26 minutes. A refused group has long been replaced by then, if a better time is known.
A voter whose own sources contradict each other still stops at 3 s, as its margin would allow for only one of them.

Dropping the pledges of a group that never had a lease would avoid the margin. But that takes the word of a quorum, and there is none.

## Cost

The mine is as wide as the gap, which closes by 0.4 ms a second. That can happen with no fault, and is still open. In one cold start of 300 of `datum_stays_put.toml`, the feeds came through just as a group on the calendars began to ask. Both took pledges, 3.2 s apart.

## Test

`Restart.VotersWhosePledgesAreFarApartGrantALeaseThatCoversThemAll`; open: `Restart.DISABLED_PledgesThatAreFarApartLeaveTheMineTight`
