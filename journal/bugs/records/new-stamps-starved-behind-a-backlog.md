# A new stamp was starved by its own device's backlog

Found by a tester that had not written the code (a model).

**How it showed.** After a heal, on a link of 1 Mbit/s, a new stamp was in no archive after 60 s, while 309 entries of the backlog arrived.

**Cause.** Relays give older entries a head start of up to 30 s, which undid the sender's order. When a later batch was answered, the new one was taken for lost and cancelled, though it had not left its own queue. It then went to the back again.

**Fix.** A batch from a backlog of over 64 entries gets no head start, and one that has not left is not taken for lost. The same stamp arrives in 1 s.

**Test.** `records/new_stamp_never_leaves_the_queue.py`, and `Crowding.ANewStampPassesItsOwnDevicesOldBacklogInEveryQueue`.

**Cost.** A backlog now waits behind every other device's newer entries too.
