# S293: Stranded sleepers drew twice their current

Found by an independent tester (a model), who compared 0.5 with 0.4.

## Cause

At the face of a fall a device listens through one round in six, to find the heal. That lasted a day.

## Fix

After ten minutes with at most one neighbour, it stops doing so. Such a device carries nobody else's time. Slowing every face was tried first, and saved as much, but would have delayed the heal of a whole district.

The last device of a tunnel drew 1.02 mA after the cut, and 0.57 in calm. With the first trial it drew 0.49. In a trial of the narrower rule, a pair had its time 9, 16, 8 and 18 s after a heal, against 9, 10, 8 and 8.

## Test

`earlier/stranded_sleepers_draw_twice_as_much.py`. It allowed twice the current of calm, which the bug had come to pass, and now allows one and a half times.
