# Traffic that feeds on its own lateness

Three rules send more when something is late, and changing one at a time cured none.

**Status:** Replaced by [the budgets](budgets-for-late-traffic.md).

Three rules send more when something is late, and so make it later. The first trials cured none; [the budgets](budgets-for-late-traffic.md) came after them. The cases are in `tests/bugs/air/`, and the trials in `experiments/air/lateness.patch`. Figures are simulated, one for each seed from 1. Runs are chaotic, so only large differences count. Rows marked * are an independent tester's (a model), on 0.5.

## Votes are doubled for ten minutes

`votes_stay_single_in_a_calm_vein.toml` needs 4.3 time frames a second with one carrier.

| trial | time frames a second | synchronized, % |
| --- | --- | --- |
| unchanged * | 9 to 11 | |
| a first spell of 3 rounds, four times longer at each relapse | 9.7, 10.8, 9.4, 10.1 | 100, 97, 94, 98 |
| and no doubling where news is over half a round old | 8.6, 9.6, 8.8, 8.5 | 100, 100, 99, 97 |

The guess was that only the word of a renewal is late. A trace showed that the first alarm was at the datum itself, so a round had really missed its quorum. Forty seconds later, news at the far end was up to 30 s old, and all there doubled too. Short spells only relapse. The second trial also gives up the defence against a liar in far places.

## A backlog starves the time

| `time_returns_at_a_noisy_junction.py` | synchronized, % |
| --- | --- |
| unchanged * | 51, 17, 7, 0, 0, 0 |
| all below stamps rests 6 times as long while the time demands air * | 97, 100, 93, 41, 67, 77 |
| the same, with both trials above | 22, 74, 0, 93 |
| 16 times as long, with both | 95, 83, 41, 100 |

This is the best lead. It was left out because it delays records that a fall could take, and that cost was not measured on dense or thin mines.

## Questions about late records keep them late

| `records_pass_a_crowded_junction.toml` | clear in 60 s, % |
| --- | --- |
| unchanged * | 26 to 38 |
| three doubts, then one a minute * | 39 to 88 |
| the same, with rests 16 times as long, and no doubling on old news | 39, 65, 29, 35 |
| as that, but one in four minutes | 41, 52, 27, 40 |

A smaller ration gains nothing, so with the longer rests the questions are not what holds the records back.
