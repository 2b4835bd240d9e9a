# A silent issuer's many starts cost their square

Found when `guards/many_starts_keep_the_neighbours_busy.py` failed by chance: a device had no interval.

**Cause.** While an issuer is silent but not yet lost, the ledger went through all of its logs once for each of them, at every look. With 16,000 starts that held a holder up for about ten seconds at a time, and its neighbours called it silent.

**Why it hid.** The case measured one fixed neighbour's processor, and only one of the six neighbours does it, not always the same. We first took the failure for an overloaded host. Three runs beside each other each had one daemon at 94% of a core, and six backtraces all ended in that loop.

**Cure.** The logs are gone through only once the issuer is lost. Nothing that a device sends changes. The case now judges the busiest neighbour.
