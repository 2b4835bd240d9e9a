# How the checker decides that intervals agree

## The problem

Promise 1 reads as "intervals of one instant overlap". In a run of processes no two answers share an instant, and a stamp
never shares one with anything. A check by rounds would need a tolerance, and would skip the stamps.

## Options

| option | verdict |
| --- | --- |
| Overlap within each round, widened by 500 ppm of the round's length | Not built. A round that takes 100 ms would hide 50 µs, and stamps stay unchecked |
| Compare every pair of rows | Exact, but quadratic in 1.9 million rows. Kept as the oracle of a property test |
| One pass in order of true time, keeping the one lower and one upper edge that can still bind | Chosen. Exact, in integers. It agrees with the pairs on random sets of ten rows, of which about half fit |

The pass needs its rows in order. A stamp is known late, and whether it was recovered only at the end, and the goals need
each device's whole track. So the rows are written as they come but judged at the end, from memory. [checking.md](../docs/checking.md)
has the time and memory that this takes for `collapse.toml`. The price is that a violation shows when the run ends. Changes of rate, 15.8 million in
that run, are not kept: only each device's most extreme one is.

## Where the promises were read strictly

- One anchored device binds every interval in the mine, not only those of its part, as a heal can come at any instant.
- A sound device that flags itself counts as a false accusation.
- "Provable" needed a number. A shift of three half-widths leaves a whole half-width between the liar's interval and a
  neighbour's of the same size. Smaller lies are counted when flagged, but need not be.

## Wrong guesses in the goals

- "One side keeps its course after a heal" showed 721 µs against a limit of 100 in `collapse.toml`. The timeline showed
  why: no part had a quorum during the cut, and after the heal the whole mine slewed back to its anchor. The goal now is
  judged only when the heal brings no anchor back. The other heal of that run gave 16 µs, and `six-hours-small.toml` 20 µs.
- "Every stamp of a working device is issued" missed by one in the first demo: a run that is stopped can catch a stamp in
  flight. The last 2 s are now excused, as are those before a kill.
