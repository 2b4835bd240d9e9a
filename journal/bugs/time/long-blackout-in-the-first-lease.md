# A long blackout in the first lease leaves the voters refusing every group

Found by CI, in one run of `fleet/restart_rings_alarms_of_days_ago.py` on a loaded host.

**How it showed.** A mine lost power 10 s after its first time, for two days. All five daemons then said "the voters remember another time than this group keeps" for four minutes.

**Cause.** A voter's first vote of an era comes before it has bounds on mesh time, so that undertaking has no end. The next round, up to 20 s later, gives it one. If the power fails in between, the undertaking runs on through the blackout at one measured rate, give or take a few ppm, where one that has ended widens at 481 ppm. Chips differ by up to 100 ppm, and so do young measures of one chip whose ticks come late. That is 17 s in two days. Each voter then ruled out any group but one on its own memory, and the allowance passes 3 s only after 200 s.

The first guesses were wrong: that the new device had founded the group on its host's date, or that a stalled chip had been read from before the jump. The rig is sound.

**Fix.** An undertaking with no end is widened, for ruling out only, as if it had ended after the usual ten minutes. That is limited by the voter's own bounds on mesh time, so one that returns to a running mine is as strict as before. The margin is computed as before, so no bound changes, and nothing changes after a blackout of under ten minutes.

**What is left.** Such a mine has a margin as wide as the memories differ, and its first time waits about as long. A blackout of months that begins in those 20 s can so take over 240 s. Saving an end as soon as the first lease is seen would shorten the 20 s to about one. It adds a write to every first start, and cannot close the gap, so it was not tried.

**Test.** `Restart.TimeComesBackFromALongBlackoutThatBeganInTheFirstLease`.

On daemons, the case was run with a chip whose odd and even ticks drift 200 ppm opposite ways, so that voters measure opposite rates, and with the power cut a second after the first time. Before the fix they refused for all 240 s. With it they had a time of ±47 s after 51 s, and a time again 148 s after the second power cut. That was one run each.
