# Measuring 0.5

Figures from mixed builds had flattered 0.5, so it was frozen and measured again on these seeds.

**Status:** A measurement of its day.

Figures that were taken as the work went on mixed builds, and flattered it. Small drawn mines served 14 times in 15, and full-size ones then served 58 times in 73. One seed of `rockburst-district.toml` recovered in 50 s, and three new ones took up to 97 by the strict rule.
So the code was frozen at `c538c090`, and [measured again](../../docs/performance.md). Three cures came after it: two aborts, and a far holder that was trusted again after it had failed its proof.

| what | seeds |
| --- | --- |
| `working-mine.toml` as processes, beside 0.4 | 91511 to 91513 |
| `one-tunnel.toml` as processes, beside 0.4 and `952215d` | 91521 to 91523 |
| `rockburst.toml`, simulated; as processes with faults | 91501; 91503 |
| districts under load; `gateway-tunnel.toml` | 88101 to 88103 |
| `dense-level.toml`; `gateway-tunnel.toml` again | 52101 to 52103 |
| drawn mines, in calm; 27 more were planned and not run | 52000 to 52072 |
| recovery and pairs | 8101 to 8103 |
| far alarms | 45101 to 45103 |

Two sets of three seeds disagreed about `gateway-tunnel.toml`: the worst of one was 24.7 a second, and of the other 18.9. Three seeds do not show that a figure holds.

## The simulator beside the processes

`working-mine.toml` was simulated for 740 s on seeds 91401 to 91403, alternately with 0.4.

| | 0.4 | `4544e5d2` | processes, `c538c090` |
| --- | --- | --- | --- |
| half-width, µs | 160, 159, 155 | 142, 139, 139 | 139, 143, 139 |
| stamp wait in calm, s | 1.29, 1.13, 1.62 | 0.70, 0.67, 0.91 | 1.40, 1.41, 1.38 |
| in the blast | 2.8, 3.4, 4.3 | 2.3, 2.8, 2.8 | 2.7, 3.2, 2.6 |
| archived in 120 s | 77, 81, 77% | all | all |
| median current, mA | 0.92 | 0.81 | 0.78 |

The processes' calm wait is not explained. Their span is shorter, so the ordinary stamps that queue behind the blast weigh three times as much in it. But an earlier run with no blast gave 1.54 s.

The whole 1,250 s would take about 80 processor minutes on 32 threads, against a goal of 45. `rockburst.toml` took 239 on 8 threads, and 9 GB.
