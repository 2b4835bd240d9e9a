# S3204: a deaf neighbour stops a vehicle's stamps

**Open.** A tester that had not written the code found it, in the fix for [stamps that were issued with one copy](a-vehicle-issued-stamps-with-one-copy.md).

**How it showed.** A vehicle has one sound neighbour, and hears another whose receiver is dead. For three minutes each of its stamps and alarms is in doubt. The alarms still reach an archive in 2 s.

**Cause.** It waits for any fixed device that it hears and has not met. It cannot tell a deaf one from one that is busy with other vehicles.

**Why the fix stays.** Before it, a stamp was called issued on one disk with two sound neighbours in reach, which breaks the promise that it survives its device. A stamp in doubt is kept, and can be asked for again. No cure was tried. One would be to stop waiting for a device whose own frames show that it hears nobody.

**Test.** `records/deaf_neighbour_stops_a_vehicles_stamps.py`, as an expected failure.
