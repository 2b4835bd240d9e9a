# When devices speak, and which instant they claim

Beacons go out in order of depth, which gave 130 µs where random slots gave 230. Pings lost on rough radios.

**Status:** Partly replaced: a claim now has [two instants](two-instants-in-a-claim.md), and [the sweep is laid differently](turning-the-sweep.md).

## Problem

A rough model gave 144 µs at 2 frames a second, against a limit of 62, and 247 µs with 5 ppm shocks. It aged each link's
bounds by up to a period, at every hop.

## The idea

If devices speak in order of depth, the frames on a link in both directions are milliseconds apart. A sweep up and a sweep down are not
needed: one sweep gives both edges, as long as a device claims the instant of an *earlier* sweep, whose echoes it now has. Age is
then paid once, at the end.

## Measurements

All on a 585-device branch of `kestrel-deep.csv` (the east ramp with its two deepest levels, 53 second-best hops, datum at the
portal), in the simulator. Figures are the p99 group half-width in µs, for two or three seeds.

| variant | µs |
| --- | --- |
| claim the last beacon but one (chosen) | 131 to 144 |
| claim the last beacon | 131 to 133 |
| claim the last but two | 134 to 138 |
| slots at random, not in order of depth | 228 to 238 |
| 4 slots a hop, not 6 | 167 to 169 |
| 9 slots a hop | 132 to 133 |
| slots 1 ms shorter | 127 to 131 |
| slots 2 ms longer | 134 to 138 |
| more slots where a device has more than 8 neighbours (chosen) | 129 to 132 |
| also moving behind a shallower neighbour that was pushed back | 131 to 132 |
| less taken off the floor where the counter is proven fast (chosen) | 126 to 129 |

What the rest is made of, before that last step:

| world | µs |
| --- | --- |
| no jitter | 101 to 103 |
| no shocks | 102 to 106 |
| no loss and no other traffic | 115 to 121 |

Jitter and shock are one cost, not two. The least of several samples would remove most of the jitter, but samples are 0.57 s
apart, and a shock on either side can bend the link by more than the jitter in that time.

Shorter slots were left alone: they gain about 1 µs in the simulator, and real timers are about a millisecond late.

## The rival: pings

To take the least of several samples at no cost in shock, they must be milliseconds apart. So the rival spends two frames in
three on 7-byte pings, sent back to back in a sweep of their own, just ahead of a beacon that reports them. A short frame also loses less to the floor's margin. It
checks a third as many signatures. On paper it gave 116 µs. It is in `experiments/survey`.

| world | beacons only | with two pings |
| --- | --- | --- |
| default | 131 to 134 | 134 to 148; 121 to 127 with shorter slots |
| one ping; three pings | | 133 to 154; 127 to 143 |
| `shock_ppm = 5` | 186 to 187 | 194 to 203 |
| `loss = 0.2` | 171 to 177 | 219 to 233 |
| `background_load = 0.5` | 181 to 188 | 250 to 308 |
| bytes a second | 500 | 315 |

It wins by 5% at best on a quiet radio and loses by 25 to 60% on a rough one, because whatever is lost is made up from a round that is three times as
old. Beacons only was kept.

## Slow beacons

Below about one frame a second the balance moves. At 0.4 frames a second, claiming the last beacon and shortening certificates from 40 rounds to 20 took 209 to 1,106 µs down to 202 to
206, and 9 or 10 slots a hop gave 191 to 200. At 0.25 the best was 245 to 262.

## Vehicles

At first a vehicle held a slot like anybody else. Two vehicles cannot see each other's slots, so one could wait behind the other
in every round, lose all its outbound timestamps, and be 1 ms wide for 10 s. Giving up a slot whose beacons always arrive late cut that short. Having vehicles speak
at random just after the sweep ended it, and took the spread of all clocks, with 40 vehicles, from 27 to 56 µs down to 12 to 13.

## Not tried

Claiming two instants in each beacon, so that a lost beacon costs no age. It was estimated at 5 µs for 16 bytes.

## On small frames

All of the above used 270-byte beacons and slots in proportion to depth. With 5 ppm shocks and frames that take 4.5 ms, each second of sweep costs about 18 µs, so the slots had to be packed.
Figures are the p99 half-width of the claims, in µs, on a 523-device branch, with frames large enough to serve every neighbour.

| slots | µs | moves, per beacon |
| --- | --- | --- |
| six for each hop of depth | 188 | 0 |
| the first free one after the sources | 155 to 174 | 0.02 to 0.03 |
| the same, each keeping its distance when its sources move | 174 | 0.24 |
| the first free one; a common neighbour names who must leave a shared slot; gaps are kept (chosen) | 133 to 136 | under 0.001 |

Keeping distances was meant to stop clashes, but it passed every local move on to the whole mine behind it. The chosen rule settles slowly, in one to two minutes, because each push can
start another. Leaving three slots free at every other hop, when a sweep is first laid out, cut the later moves to a quarter and the time until 99% were tight from 112 s or more to 73 to 110 s (four seeds).
Slots in proportion to depth, widened at junctions, settled in 30 s and ended 10 to 15 µs wider. Keeping hidden devices out of adjacent slots gained
nothing, and kept them moving. Leaving 1.5 ms between frames, not 0.8, gained a few µs, and settled sooner.

**Serving fewer neighbours** costs about 28 µs on a route with 13 junctions. An extra beacon for those left out gained nothing. Serving the deepest first and the rest within four
beacons did as well as anything tried; letting them wait twenty broke the mine apart, as they stopped counting as neighbours.

**News.** A 35-byte line in six beacons running added 55 µs, and in every third beacon 5. Making all news wait for the third beacon was a mistake: a line then met a waiting device at half
its hops, arrived 20 s late, and orphaned hundreds. Now only repeats wait, and members state their lines 2 s apart.

**Beacons of several frames** were the worst fault, and were taken for a fault of the slots. Such a beacon overruns its slot, and meets the same hidden devices in every round, so a new group's charter
stopped dead twenty devices from its datum. Sending them out of turn took a branch from never settling to 167 µs.

**Which instant to claim** depends on the shocks. On `like-chrony.toml`, which has none, claiming 0, 1, 2, 3 and 5 turns further back gave 65.9, 62.5, 61.1, 60.8 and 65.0. At 1 ppm one
turn gained 1.5 µs, and at 5 ppm it lost 12.

**Moving the datum** turns the sweep round on the way between the two places, and until that is done each hop there costs a round. On `field.toml` a move that would have cut the limit from 61 to 50 µs left the mine
milliseconds wide for over a minute. A leased datum now stays where it is on such radios.

**The link filter in the average.** Using each link's Kalman filter in place of the middle of its bounds widened the spread of the clocks a little: 4.0 to 4.3 µs on `one-tunnel.toml`, and 7.4 to 8.3 on `field-tunnel.toml`.

Later work is in [tips.md](tips.md) and [slow-radios.md](../air/slow-radios.md).
