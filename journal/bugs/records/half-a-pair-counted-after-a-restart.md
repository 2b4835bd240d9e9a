# Half of a pair counted as a far copy after a restart

In a tunnel little longer than a fall, a stamp needs a far holder on each side. If its issuer restarted between the two, it took the first for enough until it had drawn its map again. A routed copy is now stored as short unless the map put it a fall away by itself. `Topology.OneOfAPairIsNotTakenToBeFarEnoughAfterARestart` fails without that.

## How it showed

One storm in three of `promises_blackout_with_no_gateway` left one stamp of 2,466 within a fall after 152 s. At five times the load, one of two storms left 41. All were of one device's log from before the blackout. In both cases the issuer stood 16 devices from the end that had the copy.

Few stamps show it, because a near holder on the other side mostly lies far enough out by luck. The 41 had been issued during a cut, so both their near holders were on one side.

## The cause

The map is kept in memory. Where it says nothing, the stored `short_by` of a copy decides. That was 0 for every route that reached its end in a mine with room, also when the end was only one of a pair. A holder under 16 devices off is plainly too near on half a map, and so only those from 16 to 19 were affected.

Five storms with the ledger printed every 10 s all showed the false state, and left it within 20 s, once the lists had been fetched. Why two others stayed in it for minutes was not seen. Both ran on an overloaded host, and lists are not fetched on crowded air, which would explain it. With the fix the second copy does not wait for lists.

## Wrong guesses

- That the stamp's write was torn by the blackout, as it was asked for within 10 ms of it. 199 drawn blackouts in the middle of writes left nothing late. 32 of them stay as a test.
- That a lost far copy stayed in `LogState::far`. It is taken out.
