# An heir's queue was scanned several times at every event

Found by CI, when `guards/many_starts_keep_the_neighbours_busy.py` saw 40% of a core, where 35% is allowed.

**Wrong guess.** That one neighbour had fallen into a rare costly state, as had happened twice before. Eleven runs on starved cores all gave about 10%. On free cores, eight gave 20 to 35%, on all six neighbours alike.

**Cause.** The neighbours are not at rest when the case measures them. They are copying the lost issuer's 16,000 entries as fast as the host lets them, which ends about four minutes after its last frame. They then use 3 to 7%. Meanwhile hundreds of packets wait in the forwarder, which went through them all several times at each event.

**Fix.** It goes through them less often. Side by side, that took 30% to 19 and 23%. The case is unchanged, so its margin is still under two, and a much slower host could fail it. Nearly half of the time was in the kernel, and a ninth in the report that the daemon makes for its log every 3 s.

**That was not enough.** The case passed the next whole run, and failed the one after at 41%. It is still open.
