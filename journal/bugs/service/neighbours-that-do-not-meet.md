# Two neighbours in range did not meet (S982, open)

Found by the sweep, with seed 940092.

**How it showed.** Nothing was broken, but the device at the portal had no time in 428 s. It has two neighbours, and knew only one. Four other seeds of that mine passed.

**Cause.** The second neighbour speaks 3.4 ms after the first, while the device is still tuned to the first. Each device has a fixed order of channels, and those two never share one. In 176 such turns, the device was on another channel 37 times, and then asleep 139 times. The other end has company, so it scans only one channel in about 240 rounds.

**Not fixed.** A device with too few neighbours could skip some appointments to search. That was not tried: it changes every start on sleeping radios, and needs a whole sweep to judge.

**Test.** `tests/bugs/air/neighbours_in_range_meet.toml`.
