# X2: the checker accepted a mine that never has a time

Found by a reviewer of the tests (a model).

Service was judged only beside a faulty device (`no_service`), or for devices that had been served just before a loss (`slow_hand_over`). A mine that never started, or
lost its time for good after a restart, was neither, and broke no promise. Any disturbance also excused 300 s.

**Fix.** `no_time`, in `lab/check/calm.cpp`: in calm, a sound device that two neighbours join to a quorum must be synchronized. Only a start, a restart or a new era
excuses 300 s; all else excuses promise 7's 120 s. `Promise7.ACalmMineMustGetATimeAndKeepIt` and `OnlyARestartExcusesTheTimeForMoreThanTwoMinutes` plant it.

| option | outcome |
| --- | --- |
| Judge width in calm too | Not built. What width a radio allows is the goals' and the sweep's question, and they already ask it |
| Allow 120 s of the calm, as `no_service` does | Not built. A run would have to last 420 s to show a mine that never starts. The 30 s comes on top of the time to mend |
| Excuse by the device's own reason, such as waiting for an era | Not built: the checker would take the device's word. It looks at whether the device has given a later time than the mine has reached |

We feared that it would turn many old scenarios red. It turned none, and one of the 200 sweep seeds, which was already failing.
It did raise one false alarm, on the scenario of V12: a blackout with no calendars while the feeds are down, where nothing can know the time. That is now excused until the feeds are back.

The watch on forecasts also dropped them at a new era. That excuse went with the fix of T8.
