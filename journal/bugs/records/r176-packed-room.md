# R176: Nothing shows who is far in one room

Found in the lab by a model that was working on 0.5.

**How it showed.** Thirty devices all hear each other, with no gateway. Most stamps stay on devices that one fall could take. They are reported as exposed.

**Cause.** Distance is judged by links, and there every device is one link from every other.

**Fix.** None, so it is open. [Two were weighed](../../records/the-poles-of-a-mine.md), and neither built: copies on 21 devices, at ten times the air, and coordinates in the roster.

**Test.** `records/packed_room_gets_clear.py`, an expected failure.
