# A capture from the first moment of a time lost it in a crash

An event that was captured in the first fifth of a second after a device synchronized, and stamped after a crash, got no mine-wide time, though the device had given one for that instant.

**Found** by `client_daemons` in one whole run of the tests. A loop that restarted a daemon, captured as soon as it had a time, and killed it, showed it 17 times in about a minute and a half on 14 mines.

**Cause.** The daemon keeps its evidence in a ring with a slot for each quarter of a second. While a mine starts, rounds come every 160 ms, so a moment may take the place of the last. Its readings then fall to the moment before, which is harmless unless that one had no time.

**A wrong guess** was that a frame had given the device its time, and that nothing was kept until the next timer. Keeping a moment before each reply changed nothing. A log of what was kept and recalled showed the gap.

**Fix.** The first moment of a start, and the first with a time, give way only to another such.

**Test:** `Recalling.SoDoesOneThatWasTakenJustAsTheTimeCameHoweverCloseTheRounds`.
