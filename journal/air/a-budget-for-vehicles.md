# A budget for vehicles

A fixed device now spends a bounded part of each round on vehicles' time. Behind a trunk road with 230 vehicles the far end has 176 to 203 µs, against 175 to 179 with none, and a vote takes half a second a hop in place of three. Only 71 to 83% of those vehicles are tight, where 95% was wanted.

## The problem

In the rockburst, vehicles gather on the trunk roads. Each fixed device there awaited 18 vehicles' turns a round, and only one call in seven between fixed devices was answered. Votes took 3 s a hop, leases lapsed, and all behind the trunk went wide.

Figures are simulated. The **trunk** is 65 sleepers on sixteen channels, with a ramp of 150 behind them. Its 230 vehicles average 3.5 for each device, and reach seven near the datum. *Far* is the p99 half-width of the last ten of 48 hops, in µs. *Answered* is the share of calls between the trunk's fixed devices. *Mute* runs have vehicles that send no records, which shows the time's own cost.

## The roofline

- **How seldom.** Past its last exchange a bound grows by two shocks of 5 ppm and the doubt in its rate, or about 15 µs a second. Only the upper edge needs a frame from the vehicle. Near the datum, with 60 µs, an exchange every 9 s would do. A turn in every third round costs about 10 µs.
- **How few.** Three sources at once bear two liars. One is in range for 50 s, and takes 7 s to meet, so five are needed to have four.
- **What a device can give.** One sequel has ten echoes, of which 70% open. Among seven vehicles for each device, that is one in five rounds for each link, and a source counts for under ten. So the sequel is nearly full there, whatever else is done.
- **What it must spend.** Among 3.5, it hears six turns, sends one sequel, and meets a vehicle every fourth round. That is about 6% of the round.

## Six small changes first

These were measured on seeds 11 to 13. With none, far was lost, 238 and lost.

| change | far, with it alone | with all but it |
| --- | --- | --- |
| no stale bounds on true time for vehicles | 223, 208, 231 | 186, 230, 218 |
| no search for a missed vehicle | 222, 234, 237 | 183, 199, 191 |
| introductions of one frame, for two and with no news | 204, 229, 214 | 189, 208, 195 |
| vehicles' messages keep out of the sweep | 208, 265, 222 | 191, 208, 211 |
| the time calls more often | 190, 227, lost | 188, 208, 192 |
| fixed neighbours' news waits for no encore | lost, lost, 229 | 180, 209, 189 |

All together, and with vehicles' questions backing off, gave 179, 199 and 192, and 60% of vehicles tight. None was enough alone, and all are kept.

## The budget

Each row adds to those above. They are of seed 1, from 120 to 165 s, which was tuned on. Vehicles start at 64 to 79 s, so their shares include some slow starts. Differences of under five points in those are noise.

| change | answered, % | a vote's hop, s | fixed echoes in a turn | vehicles tight, % | the same, mute |
| --- | --- | --- | --- | --- | --- |
| no vehicles | 52 | 0.14 | 7.8 | | |
| the six | 16 | 0.98 | 6.8 | 57 | 91 |
| a turn in every third round, and longer patience | 17 | 0.59 | 6.8 | 36 | 78 |
| greetings are spread out, not repeated once answered, and say that they are a vehicle's | 21 | 0.47 to 0.54 | 6.8 | 65 | 82 to 87 |
| an introduction is presumed to have come; two in one slot draw lots; full tables keep those that are served | 21 | 0.71 | 6.8 | 66 | 88 |
| five sources and no more; they are served in strict turn | 22 | 0.68 | 6.8 | 70 | 90 |
| the record path's first changes for jams | 24 | 0.59 | 6.8 | 73 | |
| news goes in batches, and never in a turn; a vehicle listens for all that it has chosen | 26 | 0.45 | 7.4 | 80 | |
| its turn keeps out of the sweep ahead | 27 | 0.40 | 7.5 | 81 | |

In mute runs, thinning alone took answered calls from 31% to 33%, and the greetings' change to 43%.

When two members die in a blast, a successor had taken 17 s to found and 35 to reach the far end. Vehicles' invitations had used up the beacons out of turn. They now get none while a device is an orphan or at a front, and it takes 8 and 22 s, against 7 and 21 with no vehicles. Seed 2 gave 10 and 29, against 8 and 19.

## On other seeds

These were not tuned on, and include the record path's changes. Runs with four channels, liars and 290 vehicles were shortened.

| mine | seeds | far before the budget | far | vehicles tight, % |
| --- | --- | --- | --- | --- |
| 230 vehicles | 11, 12, 13 | 179, 199, 192 | 176, 203, 181 | 83, 71, 75 |
| 290 | 11 | | 176 | 64 |
| four channels, 80 | 11, 12, 13 | 223 to 231, or lost | 191, 200, 220 | 91, 88, 89 |
| 20% loss, 190 | 1 | lost | 275 | 51 |
| a liar in each neighbourhood, 230 | 11 | lost | **lost** | 15 |
| `busy-road.toml` | 11 | | 86 over all | 89 |

With 230, a quarter of calls are answered, and a vote takes 0.43 to 0.55 s a hop. No interval was wrong. After the blast, the successor reached the far end in 30, 26 and 26 s.

**What it costs.** Where a crowd does not stamp, its vehicles are a little wider. On `_vehicle_crowd.toml`, with three for each device, 92 to 96% are tight, for 98% with none of these changes. With its stamps 87 to 93% are, for 80%, and the time takes 2.5 frames a second for 4.8.

## What failed

Each was a few lines.

| idea | result |
| --- | --- |
| Vehicles speak in every round, and a device listens for eight | 30% tight. Links lapse after six rounds. A ration of twelve is kept, as the limit for vehicles of 0.7 |
| A turn in every other round | The same as every third |
| Four sources, six, or a sixth while two are being met | No better |
| A sequel of two frames | 70% for 83%, mute. Both must come, and it takes the introduction's encore |
| A single vehicle's introduction goes in an encore, or twice | 8 or 9 points worse, on two builds |
| Cells close before a vehicle's turn | 3 points better, and votes took 0.86 s for 0.47 |
| Stamps call once a round while the time is starved | The successor was no quicker, and stamps went unissued |
| Groups are named for vehicles in one turn of three | No gain |
| News in every round; sixteen turns a round; quicker eviction | No gain |
| A vehicle scans one channel whoever is missing | No gain in traffic or in calm |

A common window for vehicles' turns was only reckoned. With 57 in interference range on one channel, it needs a third of the round. So was handing a vehicle on in fixed turns, which costs most of an echo.

## Wrong guesses

- That awaiting turns was what took the radio. Greetings and records were: they take cells, where callers cannot sense each other.
- That a full sequel shows heavy traffic. A junction's is full of fixed devices, and lone vehicles there were thinned. A sequel now states the number. So vehicles among devices of 0.7 are not thinned at all.
- That missing lines made vehicles wide. Most wide ones lack a third source.

## What is left

- **Vehicles in the thickest traffic.** A fifth of a link's life goes on meeting, and more while records' calls fill the cells. A vehicle with no link for a moment drops its bounds 56 s later, and must be invited again. On a road with five for each device and more stamps than its gateway takes, 38% are tight.
- **After a successor,** a quarter of the vehicles have joined it in 25 s, and half in about 40 s or more.
- **Calls.** With no vehicles 52% are answered, and with mute ones 43%. The rest is records.
- **Liars.** On the seed that loses its lease, a turn has room for only four fixed echoes. Why was not traced.
- Real daemons, and a mine that mixes 0.7 with this, were not run.

## Tests

`traffic_test.cpp` in `links` and in `mac`, `make_speech_test.cpp`, two cases in `line_teller_test.cpp`, and `tests/bugs/radio/vehicle_crowd_keeps_to_a_budget.py`.
