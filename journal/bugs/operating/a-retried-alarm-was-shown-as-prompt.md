# A retried alarm was shown as prompt

Found by a tester that had not written the code (a model).

**How it showed.** An alarm was lost with its disk, and its key was repeated 20 s later. `mine` and the page said that it had been 45 ms on its way.

**Cause.** The board took the delay from the stamp's time, and never looked for the mark of a possible retry.

**Fix.** Such an alarm is listed with no delay. The page already said "its time is not known" for that, and `mine` now does too.

**Test.** `clients/control_room_hides_a_possible_retry.py`.
