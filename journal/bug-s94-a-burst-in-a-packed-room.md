# S94: A burst in a packed room costs the lease

What is left of [S63](bug-s63-a-burst-in-a-full-room.md), whose cures leave it as it was. Fifty sleepers on one channel lose their time on four seeds of four. The last release gave them none at all.

Their beacons take over half of the round. We take the cause to be that of [S4](bug-s4-a-group-cannot-cross-a-crowd.md): once votes are late they go by two carriers, and the rest of the round cannot hold that.

Open: `tests/bugs/radio/burst_in_a_packed_room.py`
