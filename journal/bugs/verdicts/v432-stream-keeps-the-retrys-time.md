# V432: The stream gave a retry's time with no caution

Found by an independent tester of the manual's admissions (a model).

**How it showed.** A retry arrived before its first try. `events` gave the retry's time, even when both were in the archive.

**Cause.** The stream went only by what had arrived before each stamp.

**Fix.** Its index also lists an event's later arrivals, and looks 65,536 items ahead. An event is in doubt if one of those is proven earlier.

It stays open for a consumer that reads before the first try arrives. An emptied device whose holders are off looks like one that never saw the key, so nothing in reach differs. A caution on every keyed stamp after a start would be false nearly always. A saved capture prevents it.

**Test.** `tests/bugs/suspects/stream_keeps_the_retrys_time.py`, and `follower_gets_a_retry_first.py` for the rest.
