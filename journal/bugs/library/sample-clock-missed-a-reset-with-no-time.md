# A sample clock missed a loss or a reset while its device had no time

Fixed. Found by a tester that had not written the code (a model).

**How it showed.** Behind a cut, a digitizer was reset, and another lost two seconds. Their ties were only refused, for which the manual says to carry on. Those very samples were then answered 58 s early at ±87 µs, and 2 s early at ±29 ms.

**Cause.** The library threw for want of a time before the clock saw the tie. Its number and its span need none.

**Fix.** A tie that gets no time, or no reply, is still held against the last good one. It is also held against the last that had none, as the tolerance grows with distance: after 100 s, a loss of 10 ms would fit. A count that has gone back in another start of the daemon, where nothing can be compared, counts as a reset. Such a tie ends no doubt.

Keeping it as a tie like any other was the first idea. A caller who tries the same sample again would then be told that it is out of order.

**What remained.** Spans of two starts could not be compared, which [a later fix](sample-clock-trusted-ties-that-it-had-not-compared.md) mends.

**Test.** `SampleClock.TiesWithNoTime*` and `clients/sample_clock_misses_a_reset_with_no_time.py`.
