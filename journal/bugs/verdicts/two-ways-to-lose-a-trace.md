# U36: two ways to lose a trace with every disk at hand

Found by a checker of clients' records (a model).

**An anchor that ended alone.** A journal's rounds were reckoned back from its last entry. If that had only trails with no group, as a buried device's does, all its others were ignored. The search now goes on to an entry that has a round.

**Every device restarted within a round.** A new start's stamp rested on members that were gone by its first trail, and no start spanned both rounds. Its early links were kept only as they last stood, and signed only if it had been cut off. `EarlyLinks` now keeps a link to a start that has gone, and signs them if the first trail lacks any. That costs one more trail at such a start. The tester's guess was the journal, but that only saves what the timekeeper gives it.

A stamp in holdover that names no source was said to state no bound. `trace` now says what it rests on.

**A capture from before a restart** was listed as a third way, and could not be made to fail again. Of seven daemons, two were killed a second after a capture: one had run for two trails, and the other only until it had a time, and then stayed down for 65 s. Both captures were stamped by the next start, and traced. That was one run. Clean stops and a wiped disk have a case.

**Tests.** `Trace` in `test_splits.py`.
