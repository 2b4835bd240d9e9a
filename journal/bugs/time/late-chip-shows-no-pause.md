# A chip that became sound after the start shows no pause

Found by an independent tester of the core (a model).

**How it showed.** New chips were set under a running mine. After a later pause of 10 s, answers of ±31 µs were 9.9 s behind.

**Cause.** Only the chip that the calendar follows was watched, and that is chosen once in each start.

**Fix.** While it follows no sound chip, any other shows a pause.

**Test.** `time/late_chip_shows_no_pause.py`
