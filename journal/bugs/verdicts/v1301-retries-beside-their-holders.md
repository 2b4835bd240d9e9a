# V1301: Retries were stamped again beside their holders

A device with an empty disk gave up its search after 12 s if, at that very look, it had no reason to wait. It now waits while it is still meeting its neighbours, and through a lull.

**How it showed.** In one run of twelve on a busy host, all 30 retries got a second stamp, the newest included. So nothing had come back by then.

**Cause.** Ten traced runs all passed, and showed the gap. A search went on past 12 s only if a neighbour *that had been met* owed it something, or if entries were already coming at a good pace. On 16 channels a sleeper has met one or two neighbours after 2 s, and all eight only after 8 to 18 s. In two of the ten runs neither reason held for 4 to 6 s on end. The failing run itself was not traced; a unit test in which the holders are met after 20 s gives the same second stamp.

**Fix.** Unknown is no reason to stop. A disk that has forgotten waits until any neighbour would have been heard, which is 32 s or more on many channels and 4 s on one. The first 16 entries set no pace. Each reason to wait lasts 6 s. The limit of 55 s stays, and alarms wait for none of this.

**Cost.** After a lost disk on many channels, a new keyed event waits until the neighbours have been met. Its time is that of the call all the same.

**Test.** `RetryKey.WaitsForHoldersThatAnEmptyDiskIsSlowToMeet`, and `tests/bugs/recorder/retry_is_stamped_again_beside_its_holders.py`.
