# T60: wormholes move the rate

Found by the sweep, in one seed of 500 (9940071). In a mine on 16 channels with no feed, three members of the datum relay frames falsely, one after another, from 96 s.
By 296 s the rate is 1.03 ppm from the mean of the sound crystals.

The seed passes before the fixes of T19 and S3, but those redraw every frame, so that does not show that they caused it. T19's fix lets a young mine's rate move, and is the first place to look.

Open, and not traced. `tests/bugs/lab/wormholes_move_the_rate.py` shows it.
