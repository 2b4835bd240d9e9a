# A pause that three chips showed is forgotten

Fixed: the finding is [passed on and kept](../../time/keeping-a-pause.md). Found by a tester that had not written the code (a model).

**How it showed.** Twelve guests in a tunnel were paused for 20 s, and the first three had chips. Five found the pause, and then took the old time from the far end. Stamps 181 s apart were proven at most 161 s apart.

**Cause.** The news stopped at the first hosts with no chip. And a device prefers its tightest bounds, which were those that had missed the pause.

**Fix.** Two neighbours' findings make a third. A device that holds one gives no time, casts no vote and saves nothing on bounds that leave it out.

**Cost.** The whole mine is as wide as the pause, where its far end was tight and wrong.

**Test.** `LeapWatch.APauseThat*`, `LeapWatch.ChipsThatWereSetBehindACut*` and `time/pause_that_three_chips_show_is_forgotten.py`.
