# Many gets at once held up a whole device

Found by a tester that had not written the code (a model), on real daemons.

**How it showed.** 200 clients each fetched a record of one issuer, twice a second. An alarm waited 15 to 41 s, behind up to 13.6 s of the daemon's own work, and the daemon lost its neighbours.

**Cause.** Each frame, disk result and request had every waiting `get` assessed afresh, and each assessment reads the survey for every pair of far holders.

**Fix.** Only the first four that still wait are looked at. The rest queue behind them, as their questions did anyway, and keep their own time limits. An alarm now waits 0.1 s, and the daemon serves about 80 a second, for 16.

**Test.** `records/gets_hold_up_a_device.py`.

**Cost.** A `get` whose words have come can wait behind four whose holders are silent.
