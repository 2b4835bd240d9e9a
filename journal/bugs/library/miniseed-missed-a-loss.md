# miniSEED records kept their quality over a loss that no tie saw

Found by a tester that had not written the code (a model), in the first two forms. The fixer found the others by looking for the same mistake: a record was proven unless something contradicted it.

| 40 samples are lost, and records are 40 ms out | cause |
| --- | --- |
| while the daemon is down | Only a tie compared timestamps, and a tie needs the daemon. By its return the tolerance had grown |
| before a spoilt line | The waiting records were released as sound, though the timestamp that would have checked them never came |
| after a spoilt line, before the first timestamp, or after the last | The same: a timestamp was carried to samples that no second one enclosed |

A loss that is smaller than the timestamps' errors was not allowed for either.

**Fix.** The recorder compares each timestamp with the one before, by itself. Those that agree make a stretch, with a sample clock of its own, and only samples inside a stretch can be proven. What the errors could hide is added to the doubt.

| for a record that a stretch only partly covers | against it |
| --- | --- |
| trust it at the input's start and end | A digitizer that is hit loses samples and then falls silent, so the last record is the likeliest to be wrong |
| give it all quality 0 | By a count of the test's input, about 960 of 3,953 samples lose their quality, where about 560 must |
| **cut it at the stretch's end** | Short records. A part of under ten samples is not cut out |

**What failed.** Unproven parts now join proven ones in one trace, and `even_trace.py` let each proven record rest on the next one's start. It kept 1,920 proven samples, where its test wants 2,000. A proven record now places its own late samples if an unproven one follows.

**Cost.** Samples before the first timestamp and after the last have quality 0. Two tests wanted a quality there. Their digitizers now date those ends, and they demand what they did.

**Tests.** `host/miniseed_misses_a_loss_while_the_daemon_is_down.py`, `host/miniseed_misses_a_loss_before_a_spoilt_line.py` and `tests/instruments/unproven_samples.py`.
