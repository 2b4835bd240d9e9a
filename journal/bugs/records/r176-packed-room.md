# R176: Nothing shows who is far in one room

Found in the lab by a model that was working on 0.5.

**How it showed.** Thirty devices all hear each other, with no gateway. Most stamps stay on devices that one fall could take. They are reported as exposed.

**Cause.** Distance is judged by links, and there every device is one link from every other.

**Fix.** Where the roster has coordinates, [they decide](../../records/one-map-of-the-tunnels.md). Without them it is open.

**What failed.** Copies on 21 devices would do. A first try, `experiments/copying/copies-on-21-devices.patch`, makes 20 others the poles of a room, and counts a stamp that all have proved. On seed 1 of the case, late stamps fell only from 33 to 21, and the bytes that were not the time's rose from 53 kB to 924 kB in 40 s. Why some issuers still spread nothing was not traced. It was not tried on sleepers, whose rooms are short of air already.

**Test.** `records/packed_room_gets_clear.py`, an expected failure, and `records/room_with_coordinates_gets_clear.toml`.
