# A second fall, a power cut or one voter cost a split its hindsight time

The first two were found by a tester that had not written the code, and the third by a reader of the design (both models).

**How it showed.** None of a split's rows had hindsight time, while `reconcile` said that its notes put both sides on one clock.

| after | cause | fix |
| --- | --- | --- |
| a larger fall four minutes later | a span that overlapped a larger one was dropped | spans are joined if 32 knots can hold both. Otherwise each keeps all its knots, but serves only its own stamps |
| a blackout 70 s before | a clock ends at the first leg that fails, and knots began before the blackout | the writer asks the readers' own `borne_out`, and begins another clock there |
| one voter logged a round 16 times in an invented group | knots were chosen by counting trails | devices are counted, and a knot that the voters' notes do not bear out is left out |

A reseat just before a split had once done the same, as notes bear each other out only under one seating. One is now chosen for each span.

**Options that were dropped.** Letting readers go on past a failed leg would have changed the rows of bundles of 0.7. Trimming the smaller span's knots would take away the ties from before its fall, which its sealed side needs. Two whole clocks over the same minutes would give neighbouring rows different names, as each takes its narrowest.

`reconcile` now counts records, not notes, and `timeline` says how many rows in holdover have none.

**Tests.** `test_splits.py` and `SplitSpans.EveryInstant...`.
