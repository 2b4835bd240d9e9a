# L3503: A retry is not marked while its one holder is off

**Open.** Found by a tester that had not written the code (a model).

**How it showed.** Behind a fall, a keyed event was issued with one holder. The issuer's store was then put back from a backup, and that holder was off. The retry got a new stamp, tight and 17 s after the event, with no mark.

**Cause.** The roll call after a start ends when all but one neighbour have answered, as a stamp has two holders. This one had one.

**Two histories.** The device has the same disk and hears the same answers if it merely restarted beside a dead neighbour, and the key is new. So either both stamps are marked, or neither. Marking both would take the gap and `utc` from every sound keyed stamp with no capture, after any restart beside a dead neighbour, which is just what an accident brings. That was not built. The first try's reply did say that it had only two copies, and a saved capture gives a retry the right time in either case.

**Test.** `records/retry_is_not_marked_while_its_one_holder_is_off.py`.
