# R3501: Two archives within one fall make a stamp clear

**Open.** A tester that had not written the code found it, on daemons.

**How it showed.** Gateways 0 and 9 kept their archives in the default place, their own folders. A stamp of device 2 was `clear`, nobody reported exposure, and a fall on 0 to 19 took it. With one gateway it got a far copy, and survived.

**Cause.** The design and the lab put each archive at the surface, beyond any fall. Nothing checks that, and the manual did not ask for it.

**The trial.** With [`APART=1`](../../../experiments/last-copies/README.md), two archives count only if the map puts their gateways a fall apart. The case passes. But the commonest pair of gateways stands at the portal, or writes to the surface, and a device cannot tell those from this one:

- among 60 sleepers with two gateways near the portal, every stamp then makes a far copy too, and the median current goes from 0.83 to 0.98 mA, on one seed;
- a mine of 20 or fewer is never clear. Of 359 tests of the log, 15 failed.

So it was not kept. The manual now says where archives must lie, which is no fix.

**What to try next.** Let the roster say which gateways keep their archives underground, and apply the trial to those.

**Test.** `records/two_gateways_in_one_fall_make_clear.py`, an expected failure.
