# A storm took a clock's rate across a restart

Found by the test `promises_daemons`.

**How it showed.** `rate_counter` and `rate_true`: a device's time lost 2.4 ms in 3 s. Both intervals held true time.

**Cause.** An event was captured as its daemon was killed, and stamped by the next start. Such a stamp has the new `boot`, a negative counter, and a time from the old start's evidence. The check took that for a reading of the new start's clock, which was only set three seconds later. A clock is set once in each start, so it has a rate only within one. The check of `answers_at` already allowed for this.

**Fix.** Such a stamp gives no rate. Its intervals are checked as before, and no later time may be behind it. The product is unchanged.

**Test.** `tests/promises/test_planted.py`. The kept record of that run now passes.
