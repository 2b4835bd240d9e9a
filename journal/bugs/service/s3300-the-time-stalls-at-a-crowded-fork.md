# S3300: The time stalls at a crowded fork

Fixed on small mines, and only eased [at full size](#at-full-size). Seen in `rockburst.toml` on seed 30901, and traced by a developer (a model) on small simulated mines.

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

So it takes a junction, and records make it much worse. Each trunk of the large mine ends in such a fork. That this is where that mine stalled is an inference: its tables do not show the place.

## Cause

A device at a fork has nine to twelve fixed neighbours. Its turn has room for six to nine echoes, and for two to five while it tells a line. The rest ride in its sequel, and without that they cannot open the turn. In traffic the sequel fails in three ways. These counts are of 1,640 sequels that served a fixed device, on the seed of 14.8 s.

- **It waits behind vehicles' news.** That may run on into the next round's first two encores, and a new line is just when all vehicles need news. 61% waited.
- **Vehicles' echoes fill a frame of it,** so with any fixed device's it takes two, and both must come. 42% did. 16% also waited for two encores, and so ended in the next round, too late to be opened.
- **Its reader does not keep the radio free for it.** Vehicles' turns are booked first, and an exchange of records may run across it.

Then it feeds on itself. A neighbour whose turns do not open seems to lack the line, so that is told again, and the turn stays short of echoes. After six rounds the link lapses. Depths change, devices move their slots, and some moves are missed. A lapsed link can then take over 30 s to be introduced again, although both ends hear each other.

**Wrong guesses.** That the straight road stalls, which is all that the earlier small trunks had. That tables full of vehicles shut fixed neighbours out: that showed only on links which had already lapsed.

## Fix

In traffic, a sequel that serves a fixed device is kept to one frame, takes the place of vehicles' news that has run on into its round, and is kept clear for by its readers. No format changes. It changes what is sent wherever a device serves over four vehicles.

These are the fixed devices' widest half-widths in their group, from 60 s, on the case's seeds, which were tuned on.

| change | seed 3, µs | seed 1 |
| --- | --- | --- |
| none | 389 | 242 |
| vehicles get only what fixed devices leave of the sequel's first frame | 121 | |
| readers keep the first encore free, if the turn did not open | 145 | |
| all that has run on into the round is dropped for the sequel | 99 | |
| those three | 109 | 564 |
| **the same, but only vehicles' news is dropped (kept)** | 80 | 75 |
| the three, and a fixed device's introduction goes alone, as a message | | 85 |
| and is repeated in every fourth beacon | | 551 |

Each is one run. Dropping everything also drops the fixed devices' own lines and introductions. The last two rows were not tried with the kept form.

On seeds 11 to 13, which were not tuned on, no interval was wrong. Bold is worse.

| mine, and its vehicles | widest, µs: before | with it | late stamps: before | with it | issued, %: before | with it |
| --- | --- | --- | --- | --- | --- | --- |
| the case's fork, 220 | 126, 256, 189 | 69, 80, 94 | 114, 100, 147 | 109, **124**, 137 | 57, 49, 55 | 70, 65, 66 |
| the fork at 5% loss, 130 | 52, 54, 45 | 48, 49, 45 | 211, 393, 526 | 15, 340, 315 | 99.6, 98.0, 99.3 | **99.3**, 98.2, **99.2** |
| on four channels, 70 | 119, 118, 129 | 103, 85, 79 | 213, 264, 503 | 212, **294**, 486 | 72, 55, 74 | **71**, 59, 75 |
| at 20% loss, 120 | 106, 136, 103 | 79, 74, 68 | 283, 405, 428 | 250, 399, **470** | 83, 56, 81 | 91, 86, 94 |
| a liar in each neighbourhood, 130 | 84, 1,134, 752 | 51, 223, 134 | 177, 411, 422 | 109, 331, 264 | 97, 55, 76 | 99, 78, 96 |
| the straight trunk, 230, seed 11 alone | 186 | **192** | 172 | 168 | 99.3 | 99.6 |

**What it leaves.** It is no cure for late stamps: the crowded road still cannot carry them. Under 11% of the case's vehicles' answers are tight. With liars, seed 12 still had two groups at once, for three. With the three changes, a device that moved out of a shared slot was not heard for 8 s, probably because its notice clashed too. The kept form does nothing about that, nor about slow introductions.

## At full size

Seed 30901 ran again with the fix. **It still stalls**, at about the same time, when the vehicles have gathered again: the widest 1% passed 300 µs at 716 s, and 1.3 ms at 741. From 745 to 770 s they were at times 24 ms wide. No device broke promise 7, where 586 had. Seed 40901 had no stall. So the sequel was one cause, and another is left, which was not traced. It has no small case, and is listed as untested.

## Test

`air/time_passes_a_crowded_fork.py`. Before the fix, 19% of the fixed devices' answers on its seeds, 1 and 3, were wider than 100 µs in their group, and up to 389. Now none is. Those seeds were chosen as the worst of ten, of which seven passed 100 µs and three passed 200. They still have 181 late stamps of 2,224, which are R220's, and the case may have 200.

`Encores.OnlyVehiclesNewsGivesUpTheNextRound`, `AmongVehicles.NoMessageRunsAcrossTheSequel*` and `Beacon.InTrafficVehiclesGetOnly*` have one change each.
