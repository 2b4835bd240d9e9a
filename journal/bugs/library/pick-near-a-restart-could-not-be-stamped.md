# A pick near a restart could not be stamped

Fixed. Found by a tester that had not written the code (a model).

**How it showed.** The daemon restarted between two ties that were 15 s apart. Both stamps of `span(k)` for a sample from just before that were refused, though a capture of the same instant got its stamp.

**Cause.** The span was given on the start of the nearest tie, even if that began after the sample. Its counter was then negative.

**Fix.** Such a span is given on the other tie's start. A sample from before the first tie's start still has none that can be stamped.

**Tests.** `SampleClock.ASampleFromBeforeARestart*` and `clients/pick_near_a_restart_cannot_be_stamped.py`.
