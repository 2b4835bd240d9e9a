# A date that is put right on waking hides a pause

Found by an independent tester of the clients (a model).

**How it showed.** All guests were paused for 20 s, and their dates were corrected as they woke. Stamps 98 s apart were proven at most 78 s apart.

**Cause.** A chip that leapt onto the host's date was taken to have been set.

**Fix.** That holds only if the date stood still, or the chip was seen to tick unmoved after the date leapt. A rated chip that leaps with the date ends the start, and the next one's bounds hold both a pause and none. The saved note gains the two clocks' leads, so that works between two runs too. It needs a leap of over 2 s.

A chip that was set after its daemon started now also adds up short pauses, which a reader of the code had noted.

If date and chip are really set at one instant on all hosts, intervals are half that correction wide until it has closed. On one host, its daemon only starts again.

Open as T961: a pause of just an hour reads exactly as a chip that is set to summer time, and a chip that leaps by itself exactly as a pause. Holding both in the first would leave a mine half an hour wide each spring.

**Test.** `time/corrected_date_hides_a_pause.py`, `ChipCalendar.AChipThat*`.
