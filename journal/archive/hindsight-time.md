# Hindsight time

Both sides of a split now share one clock, on which 69 to 86% of the open side's accident stamps are tight, from 37 to 38%, and the sealed side's p99 is 2.1 to 2.6 ms, from 12 ms, but 9.7 ms on one seed of three. The records cannot give 95%.

## The problem

In `rockburst-district.toml` a fall kills two members of the datum and seals in a fifth of the mine. `reconcile` narrowed none of the open side's stamps of the next 62 s, and left the sealed side's 12 ms wide at p99. The targets were 95% tight on the open side, and 3 ms on the sealed one.

## Mesh time cannot be narrowed

My first plan was to carry the open side's mesh intervals to everybody else. The lab's answers ruled that out. On seed 7200, the narrowest mine-wide interval of any device was:

| s | 403 | 410 | 417 | 421 | 440 | 460 | 468 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| µs | 23 | 74 | 164 | 217 | 796 | 2,023 | 10 |

Until the old lease ends, mesh time is the time of a datum whose dead members' counters no longer exist. No later evidence bears on it. If every stamp had the best interval of its instant for nothing, 45 to 50% of the open side's would be tight, and the sealed side would start from 1.7 to 4.9 ms before any tie. So any better figure is on another clock, and has to say so. It has its own columns.

## Options

| clock | outcome |
| --- | --- |
| Mesh time, by the forecasts in the voters' stamps | Not built. The floor above, and about 1.6 ms more for a sealed device |
| One device's counter, tied by links | Not built. Dense trails would probably make it the tightest. But neighbours may forge their trails in turn, which the assumptions allow and `inquiry/trails_forged_in_turn.py` does. And one ruler may lie |
| The new group's time | Not built. 84 to 95% of the open side is tight in some group already. But between two trails, a group's time may move 480 ppm against a sealed counter, which is 4.8 ms |
| Linear in true time from before the fall to after the heal | Not built. It needs no third party, and should give both sides about 0.8 ms. So nobody is tight |
| Linear in true time between the voters' rounds | Chosen |

A clock that is linear in *true* time needs no ruler. A device bounds it by its own two trails and its own shock, which costs 25 µs in a leg of 20 s, where a ruler's shock would double that. So an open device takes nobody's word for its bounds.

A sealed device has to. A count per neighbourhood does not serve, as it holds only for a minute and a split lasts longer. The count of faulty voters is the one assumption with no time in it, so each edge is the tenth-best of the voters' words. Their notes are ordinary ones under their own numbers, so the checks of stretches, covers and roots needed no second version.

## Results

Shares are of the stamps asked for from 400 to 462 s, by the narrower of mesh and hindsight time. I tuned on 7200. In every run, one clock that is linear in the lab's true time between rounds fits all the bounds, and no gap or order is wrong.

| seed | 7200 | 7211 | 7212 | 7213 |
| --- | --- | --- | --- | --- |
| open and tight, before | 40.9% | 37.7% | 38.4% | 36.5% |
| **open and tight, now** | 79.8% | **74.4%** | **86.4%** | **69.4%** |
| open p99 before, and now, in ms | 2.2, 0.85 | 2.2, 0.72 | 2.2, 0.65 | 4.3, 0.72 |
| sealed p99 before, in ms | 11.8 | 11.9 | 11.8 | 11.7 |
| **sealed p99 now** | 2.46 | **9.69** | **2.61** | **2.14** |
| rows ordered against the one before, before and now | 83%, 88% | 81%, 88% | 83%, 89% | 81%, 87% |

On 7211 one sealed vehicle with 240 aftershocks lost its time altogether at 414 s. That ends its counter's stretch, so its later stamps are tied only from after the heal, 160 s away. Its shocks and a voter's alone allow 3.8 ms there. Counted across that break, the p99 would be 2.55 ms. Nobody vouches for the counter across it, so it stays a miss.

## The roofline

The same notes, worked out again by the second verifier's clock with one term removed at a time. These ignore breaks in a stretch.

| open and tight; sealed p99 in ms | 7200 | 7211 | 7212 | 7213 |
| --- | --- | --- | --- | --- |
| no slack: every counter is known to have kept its ratings | 95.8%; 1.66 | 92.2%; 1.65 | 98.2%; 1.57 | 79.8%; 1.55 |
| no slack, and no shocks | 99.0%; 0.69 | 99.2%; 0.85 | 99.5%; 0.54 | 89.9%; 0.48 |
| no slack, and trails of no width | 100%; 0.99 | 99.6%; 1.00 | 99.6%; 1.00 | 99.9%; 0.99 |
| each stamp on its own group's clock, which no two sides share | 93.7% | 91.7% | 94.9% | 84.4% |

So the ratings alone leave two seeds of three short of 95%, and the sealed side at 1.6 ms. The limit is the devices' own group intervals while the new group spreads: on 7200 they were 121 µs at the median and 199 µs at p90, even at 440 s. A hindsight bound is that, plus a shock. Only links could do better, and they are what may be forged. This is a roofline for clocks that rest on devices' own intervals, and no proof about every possible clock.

Slack costs another 10 to 18 points. A device that was sound at its stamp may step before its next trail, by less than its neighbours would flag. A fixed device's slack is 18 µs at the median, but a vehicle's is 150, as its neighbours come and go, and vehicles make a sixth of the open side's stamps.

## What each choice gave, on 7200

| change | open and tight |
| --- | --- |
| One slack for the whole note | not run. It is 57 µs at the median and 306 at p90, against 18 and 39 for a calm leg |
| A slack for each leg, doubled | 73.7% |
| Raised only by the share that a steady rate hides | 79.8% |
| A third of the doubled slack, about what widening only the later end would give | 86.7%. Not taken: it is less than other notes allow for |

With only its own two trails, a leg shows no bend at all, and a step looks like a rate. So its slack takes in a round on each side. A new group gets no knot until it has spread, since a device that lacks a knot goes through the voters on both legs beside it.

## Cost

Processor seconds, old and new in turn, three times each on a loaded machine:

| archive | `reconcile` | `timeline` | `compare` |
| --- | --- | --- | --- |
| `examples/accident.toml`, all of it | 0.08-0.11, now 0.15-0.17 | 0.43-0.49, now 0.45-0.50 | |
| the district: 56,000 stamps, and 14,500 listed | 5.0-5.3, now 7.4-8.6 | 9.7-10.2, now 11.2-13.2 | 0.18-0.24, now 0.53-0.66 |

A note is about 6 kB, and each device that stamped has one. `compare` pays for judging the voters.

**Tests.** `Hindsight.*` draws oscillators at their ratings, with lying voters. `inquiry/test_hindsight.py` has a simulated split and forged notes. Every simulated tunnel's claims are now also held to one clock.
