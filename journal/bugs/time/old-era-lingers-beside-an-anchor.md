# An old era lingers beside anchored neighbours

Mended where no client has had a forecast. Found by a tester that had not written the code (a model).

**How it showed.** A heading was cut off while a mine that was a minute behind began a new era. After the heal, a device there had the new roster, and went on giving the old time beside an anchored neighbour for over 10 s.

**Cause.** A new era waits for forecasts to run out. The daemon made one every 3 s for its own log, which nobody relied on.

**Fix.** Only forecasts that were passed on hold an era up. At first each was taken to last 58 s, and the sweep broke some of 60 s where no fault is tolerated.

**What remains.** A device that has answered `status` or `wait` keeps its word, for up to a minute. Nor can one know of an era before its roster has come. Those answers name the old era, are not `anchored`, and their bounds on true time hold.

**Test.** `time/old_era_misses_utc_beside_anchored_neighbours.py`.
