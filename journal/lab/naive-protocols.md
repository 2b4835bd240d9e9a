# The obvious protocols, on the same world

Four simpler protocols all break the promises in the same emulated mines.

The design avoids four simpler ways to keep time. `experiments/naive` builds each and runs it under the same checker, to see whether
they really fail here. They get fair treatment: two-way exchanges, a line through the best round trips of 24 s, and two minutes of
following a master, so that they start in agreement. All figures are from the simulator with seed 1 and no stamps, from 300 s on.

```sh
ninja -C build meshtime-naive
build/bin/meshtime-naive fusion scenarios/one-tunnel.toml out duration_s=1020
```

## Variances fused as if independent

| 1,020 s | stated half-width, p99 | spread of clocks, p99 | promises broken |
| --- | --- | --- | --- |
| fusion (four sigmas), `one-tunnel` | 8.6 us | 118 us | 16,190 |
| fusion, 4,000 devices | 8.6 us | 278 us | 172,636 |
| meshtime, `one-tunnel` | 69 us | 6.0 us | 0 |

Each device hears its own estimate back from eight neighbours, so the variance settles at that of one hop. It states the same 8.6 us
in a tunnel and in the whole mine, while the real error grows with the mine.

## Ten exchanges a second with each neighbour, at face value

| `one-tunnel`, 1,020 s | frames and bytes a second | stated half-width | spread, p99 | promises broken |
| --- | --- | --- | --- | --- |
| face value | 79 and 8,775 | 200 us | 4,021 us | 52,606 |
| meshtime | 1.9 and 468 | 69 us | 6.0 us | 0 |

The exchanges fill most of the air, and the queueing that they cause goes straight into the offsets.

## Groups that start averaging when they meet

| `six-hours-small` | apart at the heal | afterwards | the larger side leaves its course by | promises broken |
| --- | --- | --- | --- | --- |
| averaging | 40 ms | still 26 ms apart after 600 s | 20 ms | 47,948 |
| meshtime | 19 ms | all tight after 41 s | 4.8 us | 0 |

The step spreads along the tunnel like heat, and drags the sound side with it. The promises break long before the heal, as neither
side knows that it is one side.

## Neighbour averaging alone

| 4,000 devices, 1,020 s | spread, p99 | promises broken |
| --- | --- | --- |
| averaging, calm | 247 us | 0 |
| averaging, the east half warmed by 5 ppb/s for 500 s | 756 us | 194 |
| meshtime, warmed alike | 7.7 us | 0 |

This is the experiment's own trimmed mean of times and rates, not the product with its survey switched off. It states 200 us plus its
worst disagreement with a neighbour. That happens to hold in the calm mine, and in `one-tunnel` (spread 79 us), which is the danger: a
guessed bound passes the easy tests.
