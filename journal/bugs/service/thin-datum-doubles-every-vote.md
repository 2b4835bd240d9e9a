# A thin datum doubles every vote

Found by an independent tester of the air (a model).

## How it showed

A calm vein sent 9 to 11 time frames a second, where 4.3 will do.

## Cause

One late round was blamed, but no round need be late. A datum of three has leases of 47 s, and relays expected 62. So any round whose renewal had not come back in about 10 s counted as failed.

Members also stated each of those renewals early. That used up their ration of lines, so when a quorum did come just after a piece, nobody could say so, and the lease lapsed.

## Fix

A round has failed only if the members' own piece outlasts its lease. The first spell of doubling lasts two rounds. Votes do not wait for each other when there is no round to spare. Members keep part of their ration for a line that saves the lease.

| trial | time frames a second | synchronized, % |
| --- | --- | --- |
| before | 10.6 | 96 |
| doubling only while the lease is about to end | 5.6 | 94 |
| by the members' piece, with the ration kept | 7.2, 9.9, 4.9, 5.9 | 99, 99, 98, 100 |
| **and votes that hurry** | 4.6, 5.0, 4.5, 4.5 | 99, 100, 99, 99 |

The median current fell from 1.5 mA to between 1.0 and 1.2. A liar that swallows votes now spoils one more round before the long spell begins.

## Test

`air/votes_stay_single_in_a_calm_vein.toml`, and `Relaying` in `vote_relay_test.cpp`.
