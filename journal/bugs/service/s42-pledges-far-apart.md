# S42: Voters that are pledged far apart never grant a lease

Found by a reviewer of timekeeping (a model), by reading, with [S6](s6-refused-group-stays.md).

## How it showed

After a blackout, three calendars of six were 10 s ahead. Each half refused the other's time, and no device had a time again.

## Cause

A voter never accepted a time more than 3 s from its pledges, though a margin can cover any gap.

## Fix

Each further 100 s without a pledge allows ten times as much: 30 s, 5 minutes, 50 minutes. A refused group has long been replaced by then, if a better time is known.
That holds too for a voter [whose own sources contradict each other](s48-mended-feeds-contradict-the-counters.md).

The same state could come with no fault. In one cold start of 300 of `datum_stays_put.toml`, the feeds came through just as a group on the calendars began to ask. Both took pledges, 3.2 s apart.
A group that replaces another inherits its quorum for 45 s, and may ask for pledges on the strength of that. The group on the feeds did so too, though its time was another.

Such a group inherits the quorum only for its rank, and asks once a quorum has answered its own poll. A room of ten that is cut in two for 12 to 50 s, as its feeds come up, shows it:

| rule | starts of 54 with no narrow time 130 s later |
| --- | --- |
| none | 30 |
| The group itself does not ask | 22, as its heir did, on the seats that it had passed on |
| Nor does it report those seats as heard | 0 |

Eighty starts of an uncut tunnel, with the feeds up between 53 and 72 s, never showed it.

## What is left

Half of the calendars wrong is outside the assumptions, and nobody can tell which half. The mine is then as wide as the gap, which closes by 0.4 ms a second.
Dropping the pledges of a group that never had a lease would take the word of a quorum, and there is none.

## Test

`Restart.VotersWhosePledgesAreFarApartGrantALeaseThatCoversThemAll`, `Restart.ACutAsTheFirstFeedsComeUpLeavesNoPledgesToTwoTimes`; open: `Restart.DISABLED_PledgesThatAreFarApartLeaveTheMineTight`
