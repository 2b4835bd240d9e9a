# S3300: The time stalls at a crowded fork

Seen in `rockburst.toml` on seed 30901, and traced by a developer (a model) on small simulated mines.

## How it showed

In calm, with about 230 vehicles on each trunk road, half of the mine began to widen at 727 s. At 741 s it lost mine-wide time, and it was whole again at 790 s. No interval was wrong.

A probe noted at each fixed device's turn how old its news of the datum was, and when each neighbour's beacon had last been heard and last opened.

| mine, on sixteen channels | seeds | longest stall from 50 s, s |
| --- | --- | --- |
| a straight road of 480 or 900 m, with 130 to 230 vehicles | 1 | under 3, on each of four mines |
| the same of 600 m, with 130, at 15% loss | 1 | 2.9 |
| a fork of three roads of 300 m, with 150 | 1, 2 | 4.6, 2.9 |
| with 190 | 3 | 10.3; 6.8 with live feeds |
| with 220, live feeds and 10% loss | 1 to 10 | 4.0 to **14.8**, which is seed 3; the median is 5.7 |
| the last, where nobody stamps | 1 to 3 | 3.4, 4.0, 3.4 |

So it takes a junction, and records make it much worse. Each trunk of the large mine ends in such a fork. That this is where that mine stalled is an inference: its tables do not show the place, and it was not run again.

## Cause

A device at a fork has nine to twelve fixed neighbours. Its turn has room for six to nine echoes, and for two to five while it tells a line. The rest ride in its sequel, and without that they cannot open the turn. In traffic the sequel fails in three ways. These counts are of 1,640 sequels that served a fixed device, on the seed of 14.8 s.

- **It waits behind vehicles' news.** That may run on into the next round's first two encores, and a new line is just when all vehicles need news. 61% waited.
- **Vehicles' echoes fill a frame of it,** so with any fixed device's it takes two, and both must come. 42% did. 16% also waited for two encores, and so ended in the next round, too late to be opened.
- **Its reader does not keep the radio free for it.** Vehicles' turns are booked first, and an exchange of records may run across it.

Then it feeds on itself. A neighbour whose turns do not open seems to lack the line, so that is told again, and the turn stays short of echoes. After six rounds the link lapses. Depths change, devices move their slots, and some moves are missed. A lapsed link can then take over 30 s to be introduced again, although both ends hear each other.

**Wrong guesses.** That the straight road stalls, which is all that the earlier small trunks had. That tables full of vehicles shut fixed neighbours out: that showed only on links which had already lapsed.

## Test

`air/time_passes_a_crowded_fork.py`, an expected failure. On its seeds, 1 and 3, 19% of the fixed devices' answers are wider than 100 µs in their group, and up to 389. Those were chosen as the worst of ten, of which seven pass 100 µs and three pass 200. With no vehicles the case passes.
