# R176: Nothing shows who is far in one room

Found in the lab by a model that was working on 0.5.

**How it showed.** Thirty devices all hear each other, with no gateway. Most stamps stay on devices that one fall could take. They are reported as exposed.

**Cause.** Distance is judged by links, and there every device is one link from every other.

**Fix.** Where the roster has coordinates, [they decide](../../records/one-map-of-the-tunnels.md). Without them it is open. Copies on 21 devices would do, at ten times the air, and that was not built.

**Test.** `records/packed_room_gets_clear.py`, an expected failure, and `records/room_with_coordinates_gets_clear.toml`.
