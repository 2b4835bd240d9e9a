# A date that is put right on waking hides a pause

Found by an independent tester of the clients (a model).

**How it showed.** All guests were paused for 20 s, and their dates were corrected as they woke. Stamps 98 s apart were proven at most 78 s apart.

**Cause.** A chip that leapt onto the host's date was taken to have been set.

**Fix.** If a rated chip and the date have both leapt between two runs, by over 2 s, the next start's bounds hold both a pause and none. The saved note gains the two clocks' leads for that.

At first a running daemon started again on such a leap too. A tester of the fix (a model) then set date and chip together, as `timedatectl` does. On one host that broke an assurance. On all, a step of 20 s left no time for 80 s and then ±10 s, and one of an hour none for half an hour. The two histories read alike, and setting a date is plain use, so that part was undone. A pause of running daemons with corrected dates is open, in T961.

A chip that was set after its daemon started now also adds up short pauses, which a reader of the code had noted.

The cost remains where all daemons are stopped, dates and chips are set forward, and no host reboots. The mine is then silent for half that step, and as wide.

Also open as T961: a pause of just an hour reads exactly as a chip that is set to summer time, and a chip that leaps by itself exactly as a pause. Holding both in the first would leave a mine half an hour wide each spring.

**Test.** `time/corrected_date_hides_a_pause.py`, `ChipCalendar.AChipThat*` and `ChipCalendar.ADateAndAChip*`.
