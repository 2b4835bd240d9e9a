# Planning from the links alone

A model of hops and loads predicts p99 width and median current within 15% on 20 of 20 drawn mines, and finds falls from the links with no geometry. It plans 7,759 devices in 2 s. The p99 current is only good to 37%.

## Problem

A planner had to convert drawings by hand and then simulate: 169 devices for 300 s take 44 s of a core, so 8,000 take most of an hour for each try. A running mine said Healthy while one fall in its decline would leave neither side a quorum. A roster has links, and often no coordinates, so one model for both must work from links.

## Widths

A device takes its second-best neighbour's word. So the model is Dijkstra's search from the anchors, in which a device is settled by the second neighbour that reaches it. With *h* such hops, the width is 23.7 + 2.04 *h* + 0.0051 *h*² µs. A hop costs 10% more for each neighbour under eight, and 2% more for each over.

It was fitted to 52 simulated mines of 52 to 258 devices, with three to six in range on each side.

| model | predicted over simulated, on those | standard deviation |
| --- | --- | --- |
| linear, every hop alike | 0.81 to 1.12 | 7.6% |
| no term for crowding | 0.80 to 1.15 | 6.3% |
| no square | 0.87 to 1.17 | 6.0% |
| **all terms** | 0.86 to 1.17 | 5.8% |

The square gains little on these. It is kept for deep mines: the deepest tunnel, of 84 hops, had 280 µs, and is given 260 without it. The crowding term matters only in the densest mines.

Three more mines had two in range on each side. They took 4, 11 and 11 µs a hop, by whether a bad link lay on the way. No model of links that are not yet built can know that, so such a hop costs 3, the mesh is called thin, and no plan has one.

## Currents

A device draws 0.30 mA, 0.047 for each neighbour up to 17, 0.35 for each stamp a second that it relays, 0.011 for each device whose reports it relays, and 0.98 for each entry a second of its own. A neighbour's entry costs 0.078.

| model | median, predicted over simulated, on the first 48 |
| --- | --- |
| each device relays its own share of the flow | 0.75 to 1.32 |
| that is averaged with its neighbours at the same hop, and reports are counted | 0.90 to 1.22 |
| **and neighbours past 17 are free** | 0.92 to 1.06 |

The first guess was that a device's share of the shortest ways is its load. That varies much from one device to the next, and the mean over a hop fits better. But the simulator does not share evenly either, so the p99 gets a quarter of the median added, and is still 0.68 to 1.25 on the mines that it was fitted to. That is the model's weakest figure, and `--years` rests on it.

## The check

`bench/planning.py` draws spiral declines, panels and veins as centre lines, with ranges of 80 to 150 m and sensors of uneven rates. None of that was in the fitted mines. Every other mine is asked for a tighter width, which packs it closer. Seeds 1001 to 1020 were run once, for 280 s each. Widths were 0.91 to 1.15, median currents 0.95 to 1.15, and p99 currents 0.78 to 1.37.

## Falls

| way to find them | why not, or why |
| --- | --- |
| bridges and cut vertices | not built: a tunnel with three in range has none |
| remove a device and all its neighbours | not built: beside a junction it cuts branches that a fall would not |
| simulate each | 44 s for each, in a small mine |
| **sweep inward, and cut the links between those passed and the next device's neighbours** | kept only if nothing within two hops bypasses it, so it is one tunnel |

Each cut is then judged by a flood, or by the widths again if there is a way round. Against cutting the tunnels themselves, in 67 layouts, every listed fall that seals devices in was real and the worst was found, to within a hop's devices. Over 2,000 devices it tries one cut in each hop. One fall with a way round was simulated, in a ring of 190 devices: up to 65 were predicted to pass 200 µs, and 56 did so at their p90.

A plan has no voters yet, so each device has an even share of a seat. At first a side with 20.7 of them counted as short of 21, and a stretch of 60 m outranked the real weak spot of `decline-fall.toml`. Shares are now rounded. The real draw of that scenario does leave both stretches with no quorum.

## Reading DXF

| Debian's library | licence | found |
| --- | --- | --- |
| dxflib | GPL 2 or later | it would bind a packaged program to that licence |
| ezdxf | MIT | it is Python. Its files were used to check the reader |
| dime's entities | BSD | `dxfdouble` is a `float`, so points on a national grid are 0.5 m apart, which is the whole tolerance for joining lines |
| **dime's reader of groups** | BSD | gives each value as text, which is read as a double here |

So the entities, bulges and extrusions are this project's code. Dime copies numbers and lines into fixed buffers unchecked, so longer ones are refused first. Binary DXF would come through its floats, and is refused.

## Lengths in a layout

**Status:** replaced for plans, whose layouts now [place each device](joining-lines.md#true-distances).

The lab's devices lie on a grid. Giving each tunnel its own spacing would have changed every distance in the simulator. A length or junction now goes to the nearest device, and `layout` says how far. A plan rounds each run up instead, so that no link of its scenario is missing from the mine.
