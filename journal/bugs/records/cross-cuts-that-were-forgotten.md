# A cross-cut was forgotten, or never noticed

Found by an independent tester of the core (a model), in two forms. In each a stamp was called clear, and one fall took all its copies.

**A device at the cross-cut died.** The doubt of the survey went only by links that are heard now, so it died out. But the tunnel is still there. A device now remembers whom it has heard off the survey, until a survey explains that.

That memory is not saved. If one end dies and the other restarts, nothing shows the cross-cut. Saving it would need a new row, and would not cover the loss of both ends, so that stays a known issue.

**The issuer was paused while it opened.** It missed the news. At the next renewal it found a junction beside itself, and treated that like a silent relay, which changes nothing. Now a device that was frozen forgets its walks, and one that cannot call its own place plain drops the proof that is due.

**Cost.** With no survey, a pause of over two seconds leaves the device's stamps reported as exposed for about 12 s more.

**Tests.** `dead_device_ends_a_doubt_of_the_survey.py` and `paused_issuer_keeps_an_old_walk.py` in `tests/bugs/records`
