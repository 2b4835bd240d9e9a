# A false accusation put a sound device in doubt

Found by an independent tester of the manual's admissions (a model).

**How it showed.** A device whose clock had stepped accused four sound neighbours. With the other journals lost, each one's stamps were in doubt.

**Cause.** Only another device's journal could outweigh an accuser.

**Fix.** Its own can too. One neighbour may be faulty at a time, and counts for a minute more, so a sound device flags at most two in a minute. Flags of clocks that are among more are only the caution `accused`, unless a pair has accused that device.

**Limit.** A lone accusation of one or two, with no other journal, still casts doubt. That archive is the same as one with a sound accuser, as in V81.

**Test.** `tests/bugs/inquiry/accuser_of_many_puts_a_sound_device_in_doubt.py`.
