# Making the tests strict again

Of twelve checks that had been eased for 0.7, five are restored, three are expected failures with a floor or cap, and four stand with a reason. A run of processes now fails on late stamps, and what was not checked is said to be so.

## Problem

A reader that had written none of the code compared the tests of 0.6 and 0.7. It listed twelve eased checks, caps far above what was seen, and tests that could not fail. Whoever made the changes below had eased none of them.

## The twelve

| check | outcome |
| --- | --- |
| Stamps under heavy loss (S1500) | Still open. The first slow seed used to end the run. Twelve are now judged, and the bug must show. At most 10% of their last stamps may be slow, where 6.6% are |
| The time at a noisy junction (S1300) | Still open, with a floor of 30% over its four seeds, where 20% passed. They give 61%, and eight earlier ones gave about half |
| Mixed versions | Restored, with 0.7 as the old version. `fleet_upgrade_from_0_7` also upgrades eight daemons one by one, and the time was away for 5 s at most. The two cases of 0.5's alarms still upgrade all at once, as 0.5 has another radio. What they check is the gateway's own store |
| Hindsight | The sealed side is held to 2 ms again: ten runs gave 1.2 to 1.6 ms. The open side gave 90 to 100%, and under 95% on two of them. That is V2001, with a floor of 90% over three seeds |
| Voters as founded | Restored, by `roster.reseated = false`. The rockburst then leaves no quorum on 3 seeds of 32, which is S2000. The default stays, as the manual has every mine reseated |
| A tick that is set three times (T966) | Stands. Two histories read alike, and the cure makes every bound nine times as wide |
| A buried device's last stamps | Stands, with a narrower window. Both tests allow the caution only within 5.6 s of that device's last stamp and 25.6 s of the fall. A count would only follow the load |
| A vehicle's `get` says `clear` | Restored |
| A newcomer's GO | Restored, once the old history's gateway is gone and the daemons have restarted. Running ones remember a fork for 1,280 s. `--signer` is the manual's step, and H1201 goes without it |
| The wait after a retirement | Stands at 280 s, and is now derived: see below |
| Other seeds for a bug that does not show | Stands. Any change to the air redraws every seed, so a seed that passes was not mended, and pinning it would guard nothing. Each try is held to the caps |
| A relay that marks everything | Restored, on whole logs. Thirty stamps a minute each reach an archive 29 devices away within that minute |

## Excuses that went

- **R5** excused any `lost_record`. Its case now requires that each lost stamp had three copies, all under the fall, and was never clear, archived or erased.
- **Load.** The measured mines set `load.within_capacity`, and the checker then excuses nothing. Their load is random, so a test of one seed had not shown that the rockburst exceeds the model's capacity on others.
- **Markers took any figure.** `figure` now gives the known range.
- **The hidden pauses** passed with no time at all. The time must come back, and does.
- **`aftershocks.toml` and `busy-road.toml`** are simulated, with their first voters. The first had 5, 14, 108 and 147 late stamps on four seeds, and the second 1,221, or 1,413 when reseated. They cost about three minutes of processor.

## A cap that rested on lucky seeds

Under heavy loss, seeds 1 to 4 had 356 late stamps on 0.7, and a cap of 500. The fixes moved the seeds, and they had 585. That was no regression: over seeds 1 to 20, 0.7 has 187 a seed and this version 180, and both range from under 40 to over 480. 0.7 breaks the old cap on four of those five sets of four.

The case now runs twelve seeds, with a cap of 2,700. They have 2,406 on 0.7 and 2,451 now. **That allows 225 a seed, where the old cap allowed 125.**

## A lost record that rested on a lucky seed

The fall near a busy gateway had to take no old stamp on seed 1. Once batteries checked their far holders every two minutes, it took one, which was 61 s old. The first three seeds all lost some, so it looked like a regression.

| over seeds 1 to 40 | seeds with a loss | old stamps lost | late stamps |
| --- | --- | --- | --- |
| 0.7 | 4 | 135 | 3,223 |
| with the checks | 5 | 132 | 3,191 |
| without them, and before a later change to the time | 9 | 126 | 3,126 |

Seed 18 alone has 95 to 125 of each total. Without the checks seed 1 passes, but only by luck, and a far holder that has lost its disk counts for a quarter of an hour again. So the checks stay. A replacement on twelve seeds was tried, and its checker found it not as strict, as it passes with a loss. So the case is unchanged, and **is now an expected failure, R2003**, of exactly that one stamp. The twelve seeds are a further case: three of them may lose ten stamps in all. Version 0.7 loses three on one of those, and this version six on three.

## A late host

| option | outcome |
| --- | --- |
| Always fail on a late stamp | At twenty times the speed, a sync of 3 s is a whole minute. Busy machines would fail sound devices |
| Excuse every breach of service once the host has lagged | It would have eased checks that pass today |
| **Excuse by the host's own evidence** | Deadlines go unchecked if devices or frames fell a second behind, the logbook's sync took 5 s, or a logbook has a gap. A question is left out only if it got no answer while the devices were behind |

My first version let a starved run exit 0 with 27 answers checked and 3,964 left out. It now exits 1 if most were left out.

The witness calls a record lost only once an audit has asked a running mine for it. Otherwise it is not checked, and the exit code is still 1.

## Wrong guesses

I took the 280 s for slack, as a bundle was sound 200 s after the retirement, and not at 180 s. But the timeline failed at 220 s, and at 245 s. A retired span is kept in whole minutes with one to spare, and a stamp may be logged 160 s after its event.

## After a second review

A reader who had not written the fixes (a model) listed the tests that they had eased, and the markers that excused too much.

| test | measured | now allowed |
| --- | --- | --- |
| S1500's worst seed | 13.5% of stamps slow | 25% |
| the swamped gateway, R170 and R5 | 1,113 to 1,342 late, and up to 1,492 breaches, on four seeds | 1,500 and 1,600, for 3,500 |
| falls near a busy gateway | no old stamp lost on 12 seeds | none, for 5 |
| O2852, and R2853 that it hid | 7 and 3 breaches | 10 and 5, for 30 |
| T2101 | 37 misses of up to 7.3 µs, on one vehicle | 60 of up to 10 µs, on vehicles alone |
| S2105 | 1.84 times the assurance | twice |
| S2150 | 1.2 to 1.7 times as wide, and once 3.2 for an answer | 5, as it is a race |
| T2104 | 8.4 ppm, the worst of eight seeds | 10 |
| L2300 | no second stamp | two vehicles' 12, each marked as a possible retry |
| leaping vehicles | all flagged on eight seeds | one miss, for three |

`mirror_host_gives_to_its_hidden_archive.py` now also loses its disk after one confirmation. The other three cases that confirm twice do not.

## Not done

- No other cap was lowered, as the seeds were still moving. One run had these late stamps, with the cap after each: busy tunnel 3 and 600; four channels 187 and 700; vehicle crowd 481 and 1,800; working mine 10 and 660; the three falls 3 to 15 and 150; lossy crowd 622 and 1,400; busy grid 825 and 1,400; R1910 47 and 300. Heavy loss shows that one run is too little to set a cap by.
- Overload anywhere still excuses every vehicle, in scenarios that do not set `load.within_capacity`.
- The witness's audit of a stopped mine still runs one `export` for each record.
- Markers with `sometimes` still pass without their bug. Only some bound its size.
