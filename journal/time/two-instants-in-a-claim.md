# A claim with two instants

One rate in each claim lets its lower edge be a round fresher, which took 164 µs to 146 with no longer beacons.

## The problem

The deepest route of the working mine had a p99 half-width of about 160 µs, and 341 in a district that lost a quarter of its frames. Taking causes out in turn gave 61 µs to bias and flight, 35 to jitter and 32 to shocks
that might have happened. Only the last is the protocol's to win, and it was paid in three ways:

- Both edges were a round old, as a beacon's transmit timestamp came only in the next. A lower edge needs no echo, so that round was wasted.
- A lower edge therefore needed two frames in a row.
- An upper edge went along the link to the claim's instant and back, and paid for the receiver's shock on both legs.

Prototypes had shown 146 to 140 µs for curing the third alone, 146 to 138 for the first two, and 410 to 313 under loss for the second. They passed their new fields beside the radio, ran two whole surveys, and kept each source's earlier claims to find its rates.

## Options

| design | cost | verdict |
| --- | --- | --- |
| A second survey and a second claim, as in the prototype | twice the work and tips; a history for each source | not built |
| Lower edges at the departure in place of the old ones | nothing two-sided is left at one instant, which flags and best guesses need | not built |
| The whole claim at the departure, with a rate to undo the upper edge's carrying | links would be sampled where one side is extrapolated, which shifts every best guess by about 3 µs | not built |
| **The old claim, and one rate for each ruler** | about 14 bits, by count | built |

The last rests on one observation. The rate that carries an upper edge forward is a true bound on the ruler's rate. So a fresh lower edge can be taken *back* along it, and is then an ordinary lower edge at the old instant.
The receiver moves it forward again and loses nothing. One number so does both jobs, no receiver keeps any history, and code that ignores it is still right. Records do not change.

Rates are in units of 2 ppm. Rounding up costs only over the few milliseconds between two devices' turns, under 1 µs in all, and so coarse a rate seldom changes from one beacon to the next.
The departure is the claim's instant plus a whole number of milliseconds, plus two bits for the attempt. Earlier timestamps are no longer sent, so beacons did not grow: 186.6 bytes a second before, and 185.6 after.

Each attempt is sealed anew, and only when it is needed. Sealing all three beforehand would cost about 0.016 mA.

## Results

The two cures were built together, so only the prototypes part their gains. These runs have no other change.

| p99 half-width, µs | before | after |
| --- | --- | --- |
| the deepest route, seeds 9001 and 7303 | 164, 164 | 145, 147 |
| its widest answer, seed 9001 | 301 | 162 |
| an idle tunnel of 40 hops | 161 | 145 |
| the district's deepest branch at 25% loss, seed 9001 | 410 in version 0.4 | 282 |
| a vein of 16 devices with four neighbours and a fifth of its channels faded: median of 40 seeds; seeds over 200 | 109; 6 | 90; 3 |

With the later changes to the air and to recovery, seeds 7302 to 7304 of the route give 148, 149 and 148. Two of them had given 327 and 397 while a tight datum could still move to the middle, as the hand-over was wide.
The whole mine was not run.

At 25% loss, seeds 7301 to 7303 of the branch all miss 330 µs. One gives 348. In the others the datum is replaced though nothing has failed, and the lease lapses, so their p99 is 9 and 14 ms. In their calm minutes they are under 300.

A long branch with four neighbours went from a median of 284 µs to 222, but its p99 stayed at 1.1 ms. There, news stalls whenever either of two links fades, and nearly every bad link must be paid for.

## What failed

- **Keeping each old edge where it is tighter** ([the patch](../../experiments/time/kept-edges.patch)). It seemed bound to help now that the two edges are lost separately, and on the first seed it took a lossy tunnel from 352 to 315.
  Three more gave 395 to 428, 288 to 297 and 353 to 359. It was noise.
- **Tighter links made sleepers deaf.** They listen for as long as a link is wide, and a width comes from its quickest frames. With 3 ms of jitter, 4 seeds of 12 then kept losing their group, against none before.
  The first guess, that gains had crowded out echoes, was wrong: leaving them out changed nothing. A slow link's allowance now shrinks by at most a sixteenth for each beacon, unless the link has become plainly quick, and 24 seeds of 24 keep their time.
- **125 µs was not reached.** What is left is bias and jitter under the second-best rule. Two tips together had gained 3% in a prototype, and lost more under loss, so they were not built.

Two points were settled on paper. If a device's last turn was dropped, it still claims that instant: going back a further round would have everybody downstream carry the claim there and back.
And the best guess takes its sample half-way between the two instants. At either one, an edge has been carried, and every member would see the others 3 µs ahead.
