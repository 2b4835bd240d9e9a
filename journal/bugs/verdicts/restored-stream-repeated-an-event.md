# A restored stream gave a retried event again

Found by an independent tester of the operator's tools (a model).

**How it showed.** After a backup and restore, a consumer that passed over its ids got an event a second time, under its retry's id.

**Cause.** A commit goes by keys, and starts have random numbers. So in half of all copies the retry arrived first. A mirror's haul had the same flaw.

**Fix.** `collect` keeps each device's entries of stamps in their source's order, by committing wherever one would overtake another. A haul ends there too. Choosing the earliest try instead would need a live consumer to know the future.

**Limit.** A mirror that reads the two tries again from different gateways may still get them in the other order.

**Test.** `tests/bugs/inquiry/restored_stream_gives_an_event_again.py`.
