# Late stamps in a mine's first minutes

No trial got a mine's first stamps clear in time without costing its time, so none was kept.

After [the budgets](budgets-for-late-traffic.md), most late stamps of R170 and R252 are those made while the mine seeks its first time. No trial below cured that without costing the time something, so none was kept. They are in `experiments/air/starts.patch`. Figures are simulated, one for each seed, and runs are chaotic.

## Where the air goes

In the junction's first 100 s, one call in five is answered. A third of the calls to a device that is awake find it on another channel. In the next 100 s, answers and questions take 24,000 calls, and the records 11,000. One call in four then collides, but only one frame in ten of a train, which suggests that callers meet in a receiver's cells more than that channels are full.

## Giving records more

| trial | late, of about 470 stamps in `_working_vein.toml`: seeds 1 to 4 | on new seeds |
| --- | --- | --- |
| before the budgets | 122, 179, 235, 53 | |
| as it is | 118, 241, 178, 101 | 185, 172, 28, 120 |
| fewer questions while there is no time, or the air is crowded (`NP=7`) | 88, 260, 124, 94 | |
| and records stand back less (`SB=2`; on new seeds 4) | 91, 63, 115, 61 | 171, 120, 17, 178 |
| and relays have twelve shares, and far copies always ride (`MS=3 RID=1`; `WID=1` at first, then `M=5`) | 75, 47, 80, 22 | 173, 112, 15, 94 |

The last row looked like a gain of two thirds, and new seeds gave a fifth. One of them had a p99 of 446 µs, for 53. At the noisy junction it left 62, 87, 4 and 82% synchronized, which fails that case. The crowded junction did not gain.

## Getting the time sooner

The guess was that stamps delay the time. But with no stamps the junction took 156, 182, 148 and 79 s. It has no feed, so its first group is replaced to mend its rate and to move the datum. Far devices do that at the same moment, and four or five groups cross the junction in turn, at 25 s each.

| trial | first time, s | late, of about 490 | p99, µs |
| --- | --- | --- | --- |
| as it is (of about 660 stamps) | 118, 89, 156 | 204, 146, 402 | 132, 130, 146 |
| a guessed datum moves only once (`M=1`) | 102, 89, 112, 95 | 158, 146, 269, 245 | 166, 140, 199, 148 |
| and far founders wait for near ones (`M=5`) | 110, 89, 108, 128 | 183, 146, 262, 256 | 126, 140, 141, 125 |
| the same, with no stamps | 102, 126, 103, 79 | | |

That saves up to a minute, once in a mine's life, and cures no case. By the code it can also leave the datum at one end of 48 hops for good, which was not measured. A founder that is both single and central is the thing to try.

## Other open bugs

| bug | what was found |
| --- | --- |
| R221, seed 5500773 | No timer holds the backlog: it drains at about twice the load, after two minutes of heavy loss. Records rest over 20 times as long as they send. The mine's own 18% loss probably passes for crowding. No fix was tried |
| S292 | Staying awake only while stamps wait or a lease lacks (`AW=1`) leaves 5.0 mA |
| S94 | Its four seeds now pass, and so do two new ones before and after the budgets. After a power cut, 70 to 88% are archived in time, so it stays open |
| S580 | None of eight new seeds shows it |
| O191 | None of twenty new seeds shows it, before or after the budgets. The slowest took 28.8 s of 30 |
| `uploads_under_heavy_loss.toml` | Of about 980 stamps, 16, 0, 0 and 0 were late before the budgets, and 15, 12, 3 and 1 after. So they may cost a few stamps there |
