# A sample clock trusted ties that it had not compared

Fixed (T3200, T3201, L3203). Found by a tester that had not written the code (a model), in [an earlier fix](sample-clock-missed-a-reset-with-no-time.md).

**How it showed.** A sample from before a loss was dated 1.9 s late, if the loss came before the clock's first time. After a loss during a restart of the daemon, new samples were over 1.5 s early, at ±4 ms. And repeating a sound tie that had failed before a restart cost every earlier sample its answer.

**Cause.** Two ties that shared no clock counted as fitting if the count rose, and as a reset if it fell. Spans of two starts never shared one, though both were of the host's raw clock. Before the first time, ties were not kept at all.

**Fix.** Time is carried only along a chain of ties that were compared, and fitted.

- The chain begins at the first tie, with a time or without.
- The client remembers where its last 16 starts lie on the raw clock, so their spans compare unless the host slept between.
- Where nothing compares, as after a suspend or in the lab, samples past the last good tie have no answer until a tie does. A tie with a time that compares with none begins a new stretch.

Reading the code showed one more of the kind. A repeated tie from before a loss contradicted the refused tie, and so was taken to refute it. Only a later tie now ends a doubt.

| option | against it |
| --- | --- |
| only withhold answers after each restart | A device that restarts behind a cut would date nothing, though its digitizer is sound |
| only compare on the raw clock | A suspend would hide a loss as a restart did |
| put the origin in `meshtime_span` | It changes the C interface, and spans made of captures would lack it |

**Tests.** `SampleClock.*`, and in `clients/`: `sample_clock_misses_a_loss_before_its_first_time.py`, `sample_clock_misses_a_loss_in_a_restart.py` and `retried_tie_wipes_a_sample_clock.py`.
