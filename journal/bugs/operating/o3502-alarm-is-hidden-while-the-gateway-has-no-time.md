# O3502: An alarm is hidden for 30 s after a crash, while the gateway has no time

**Open.** Found by a tester that had not written the code (a model), in a record of clients' requests.

**How it showed.** A gateway was killed within 2 s of a second alarm, and started behind a cut. Its archive had both alarms, and `mine` showed only the first for 30 s.

**Cause.** The board is saved at most every 2 s. The archive makes up for that, but is read only once the device has a time, or after 30 s. With no time, an alarm that the board lacks cannot be told from one of last week.

**Why it stays.** No fix was built. Saving sooner only narrows the race. Reading at once would ring, at any restart, old alarms that were collected while the gateway was off, and a false alarm is worse than this delay. The board's file could hold its place in the archive, so that only later items are read at once.

**Test.** `recorder/alarm_is_hidden_while_the_gateway_has_no_time.py`.
