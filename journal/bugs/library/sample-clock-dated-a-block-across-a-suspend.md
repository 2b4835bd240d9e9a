# A sample clock dated a block across a suspend

Fixed. Found by a tester that had not written the code (a model), in [an earlier fix](sample-clock-trusted-ties-that-it-had-not-compared.md).

**How it showed.** A host and its digitizer were suspended for 10 s. The first block after that came before the daemon had started again, and was dated 10 s early, at ±28 ms.

**Cause.** A timestamp from before the present start was placed on the start before it, though the host had slept between. It then compared with the last good tie, and fitted, as the raw clock had stood still too. And a sample clock learnt of a suspend only from a tie, so one that was given none carried its time across.

**Fix.** Across a suspend, `span_of` places a timestamp on the earlier start only if the client saw that start running afterwards. Refusing alone would leave the clock carrying on, so it also asks the host whether it has slept since its last good tie. If so, later samples have no answer until the next.

**Cost.** A timestamp from between the client's last `span_of` and the suspend is refused too. The raw clock does not show on which side it lies.

**Tests.** `Timestamps.OneThatMayBeFromEitherSide*`, `SampleClock.NothingPastTheLastTie*` and `clients/sample_clock_dates_a_block_across_a_suspend.py`.
