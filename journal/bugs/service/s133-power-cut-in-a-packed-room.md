# S133: A packed room is slow after a power cut

Found in the simulator by an independent tester of the fixes (a model).

## How it showed

Fifty sleepers shared one channel, and forty lost their power for 100 s. Three seeds of five broke promise 7, and one still had no time 390 s after the power was back. As many did before [S94](s94-a-packed-room-is-unheard.md)'s fix.

## What is left

We did not trace it, and tried no fix. It may be the unrest of [S4](s4-crowds.md): such a room also takes 90 to 315 s to be tight from cold.

Open: `tests/bugs/radio/power_cut_in_a_room.py`
