# S3204: a deaf neighbour stopped a vehicle's stamps

A tester that had not written the code found it, in the fix for [stamps that were issued with one copy](a-vehicle-issued-stamps-with-one-copy.md).

**How it showed.** A vehicle has one sound neighbour, and hears another whose receiver is dead. For three minutes each of its stamps and alarms was in doubt. The alarms still reached an archive in 2 s.

**Cause.** It waited for any fixed device that it heard and had not met, and could not tell a deaf one from one that is busy with other vehicles.

**Fix.** Their beacons differ: a busy one echoes its neighbours, and a deaf one nobody. Anybody can read that much without a key. So a device is no longer awaited once eight of its turns in a row have had no echo, and one echo undoes that. The case's three alarms are now issued with two copies in 1 s or less.

Waiting less outside traffic was not built, as nobody has traced why vehicles go unheard, and so whether it takes traffic.

**What is left.** A link that works only one way, to a device that hears others, looks like a busy one. A vehicle with under two other neighbours still waits three minutes for that, as [the manual](../../../docs/records.md) says.

**Tests.** `HostileAir.ADeviceThatEchoesNobodyIsSoonNotAwaited`, and `records/deaf_neighbour_stops_a_vehicles_stamps.py`.
