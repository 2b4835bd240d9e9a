# Vehicles as clients

As clients of the fixed devices, vehicles drew 1.7 mA in place of 5, and 98% of their stamps in the rockburst were issued. But they waited longer, and only 63% were clear of a fall in a minute.

**Status:** Not in the product. The code was on a branch that was lost before it was merged, so there is no patch, and these figures cannot be repeated. They are from notes that were taken at the time.

## The problem

A vehicle is treated as a neighbour, with links, turns and groups. On a ramp only 38% of its echoes open, and a fifth of vehicles have under three sources. In the rockburst they gather on the trunk roads, 4.5 for each fixed device near the portal, and double the width of all that lies beyond. They had 6,052 of the 6,062 stamps that 0.6 did not issue.

## The options

| option | result |
| --- | --- |
| More greetings, replies or sources; rarer or protected turns; other channels | Within noise, or worse |
| Sources hand a vehicle on, and it overhears lines | 88 to 89% tight on a ramp, against 69%, in a trial that passed its data beside the radio |
| A vehicle asks, and those in range answer: first build | 99.3% tight, at 1.58 mA. But stamps waited 5.7 s, it took 2,080 more lines, and **it was unsound on UDP**, as a trial on real daemons showed. It was withdrawn |
| The same, second build | Sound on UDP in those trials, at about 140 µs where 0.6 gives 96. Its figures are below |
| Holders send a vehicle's stamps on | It is in the product |

This is the second build on `rockburst.toml`, with seed 101, to 590 s, and [with forks](../time/what-forks-gave.md). Stamps of the last minute count as late.

| vehicles | 0.6 | that build | wanted |
| --- | --- | --- | --- |
| stamps issued | under 90% | 98.3% | 99.5% |
| clear of a fall in 60 s | about half | 63% | 95% |
| calm wait at p99, s | 3.1 | 3.8 | 1.5 |
| mean current, mA | 5 | 1.7 | 2.5 |
| `busy-road.toml`: clear in 60 s | about 42% | 38% | 95% |

The fixed devices' calm wait rose from 0.6 s to 0.73.

## What was the limit

With the time cured, the limit was the calls with which a vehicle finds holders on a crowded road. Spreading them over a window of 48 cells took the two shares that S251's busy road is judged by from 86% and 18% to 100% and 96%. That was the last change, and was never run on the target. Try it first.
