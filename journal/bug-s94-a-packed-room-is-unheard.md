# S94: A packed room's gateway hears from nobody

Found by an independent tester of the fixes (a model).

## How it showed

Fifty sleepers shared one channel with a gateway, as processes, with a stamp every ten seconds among them. After five minutes all were synchronized, but none had reported, and 1 stamp of 20 was archived.
In the simulator, 4 of 156 were.

## Cause

[S4](bug-s4-crowds.md)'s fix made it worse. That rests health and bulk for about 4 s after each frame in a packed room. Before it, 19 of 50 reported and 31 of 156 were archived, but the room lost its time, which is worse.
A report has several frames, and is relayed over up to five hops, though all hear the gateway. Perhaps it expires before its last piece: that is from reading alone.

## Fix

Open, and none was tried. Resting after each message, not each frame, and sending straight to a gateway that is heard, are the first things to try.

## Test

Open: `tests/bugs/radio/packed_room_reaches_the_archive.toml`
