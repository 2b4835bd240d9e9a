# A ruling on unrated chips was not saved

Found by a tester (a model), in 3 runs of 16.

**How it showed.** After a blackout on unrated chips, the dates were set while the daemons ran, as the manual advises. A restart 15 s later left the mine at ±60 s.

**Cause.** The saved note leaves a leap out until the device has ruled on it, so that a crash cannot hide a pause. The ruling changes the note's edition, but only rated chips were then written again. With unrated ones the old note stayed until the time was next saved, at the half minute, and a start before that found the leap anew. The blackout has no part in it.

A second way was found by reading. A new era starts the timekeeper afresh, but not the calendar. A leap that awaited its ruling then never got one, and every later note left it out.

**Fix.** A new edition is written at once, whatever the rating, if the state has instants. A start that follows on ends the wait for a ruling, as it has judged the disk's note itself.

**Wrong guess.** The first script set four hosts of seven, and passed without the fix: the three chips that had never leapt denied the pause. It takes a mine in which all have been set.

**What is left.** A restart in the 15 s before the ruling still finds the leap, as it must.

**Tests.** `time/date_set_on_unrated_chips_widens_a_restart.py`, `ChipCalendar.AnUnratedChipThatWasRuledToBeSetShowsNoPauseToTheNextStart`, `LeapWatch.ANewStartLeavesNoLeapWithoutARuling`.
