# An old era lingers beside anchored neighbours

Mended unless `wait` has assured a bound. Found by a tester that had not written the code (a model).

**How it showed.** A heading was cut off while a mine that was a minute behind began a new era. After the heal, a device there had the new roster, and went on giving the old time beside an anchored neighbour for over 10 s.

**Cause.** A new era waits for forecasts to run out. The daemon made one every 3 s for its own log, which nobody relied on.

**Fix.** Only forecasts that were passed on hold an era up. At first each was taken to last 58 s, and the sweep broke some of 60 s where no fault is tolerated.

That still left every device that is watched, as each `status` has a forecast. But that one says what a cut would do, and `wait` now asks for its assurance by a request of its own. So on a daemon only that request holds an era up. The simulator still takes every forecast for an assurance.

**Cost.** A new era can end the time within a forecast of `status`.

**What remains.** A device that has assured a bound keeps its word, for up to a minute (T2100). It could say `unsynchronized` instead, and did until [T8](t8-assurances-are-broken.md): that takes the time from a shot that has had its GO, whose controllers are all still in one era. Nor can any device know of an era before its roster has come, and a heal can come at any instant. Those answers name the old era, are not `anchored`, and their bounds on true time hold.

After `wait --group` it could withhold only its mine-wide interval. That was not built: the request does not say which bound it is for, and a plain `wait` would be left as it is.

**Test.** `time/old_era_misses_utc_beside_anchored_neighbours.py`. Open: `time/assured_device_keeps_an_old_era.py`.
