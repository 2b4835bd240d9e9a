# T60: A first rate is kept

Found by the sweep, in one seed of 500 (9940071), as liars that moved the rate by 1.03 ppm.

## How it showed

Three members of the datum relayed frames falsely, one after another. The first guess was that [T19](t19-first-rate-stays.md)'s fix let them turn a young mine. That was wrong: with no event at all,
the same mine ran 23 ppm from the mean of its crystals. The checker looks at the rate only in runs with a fault, so the liars got the blame. On 21 seeds of that layout, 5 mines were 20 to 32 ppm out.

## Cause

A first group runs at its four members' rate, and is founded again on the voters' mean before it asks for a lease. In a thin tunnel the best placed devices have no three mutual neighbours, so they cannot found it.
The others gave them two rounds of votes to try, and by then the first lease was no longer held back.

## Fix

While a first rate waits to be put right, a device gives better placed neighbours only their usual few rounds each. Of the 21 mines, one is still out ([T61](t61-no-second-datum.md)),
and the rest are within 9 ppm. Those that had been held back get their first time about 25 s sooner. Of 51 random mines with no feed, none changed.

## Test

`tests/bugs/lab/first_rate_in_a_thin_tunnel.py`: three of its twelve mines were out without the fix. `wormholes_move_the_rate.py` is the seed that first showed it.
