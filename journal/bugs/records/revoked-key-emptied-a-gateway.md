# A revoked key emptied a gateway's archive

Found by a tester that had not written the code (a model).

## How it showed

A collector's key was revoked. A gateway beyond a fall had the update by cable, and another had it on a full disk. Each served that key all 100 stamps, and `--relieve` left its archive empty.

## Cause

The outlet went by roster files. A full disk takes no new one, and the roster that came by cable was kept only for checking alarms.

## Fix

The daemon gathers every roster that it hears of in `KnownRosters`, and each door asks that: the outlet, reading and freeing over the local socket, the cable to other gateways, and `collector_key`. A key that any branch by the present signer has ended is refused. What came by cable is saved as `roster.heard`. The outlet gets the rosters as a file in memory, and its settings on its command line, so neither needs the disk. It serves nobody until it has been told.

Having the outlet ask over the daemon's socket was weighed, and not built: a paused daemon would then stop its mirrors. Passing only the courier's roster would have left a gap at each restart.

The first fix served mirrors as soon as the store had been read. One of the drawn lives then killed a gateway between hearing a revocation and saving it, and the key read 29 stamps in the moment before a neighbour told it again. A gateway that had been off had the same gap. So each start now waits for a lull in the updates.

## Test

In `tests/bugs/storage`: `gateway_beyond_a_fall_serves_a_revoked_mirror.py`, `full_gateway_serves_a_revoked_mirror.py`, `starting_gateway_serves_a_revoked_mirror.py` and `revoked_gateway_stays_a_second_archive.py`. Also `known_rosters_test.cpp`.

## Cost

Mirrors wait 4 s after a gateway starts, and 15 s if it has under 1 MB free, while neighbours tell it what it has missed. If it then hears nobody, it goes by the last roster that it saved. The radio still goes by each side's own roster, so a revoked gateway that devices beyond a fall can hear still gets their records.
