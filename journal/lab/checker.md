# How the checker decides that intervals agree

One exact pass in order of true time decides whether all intervals fit one time line.

## The problem

Promise 1 reads as "intervals of one instant overlap". In a run of processes no two answers share an instant, and a stamp
never shares one with anything. A check by rounds would need a tolerance, and would skip the stamps.

## Options

| option | verdict |
| --- | --- |
| Overlap within each round, widened by 500 ppm of the round's length | Not built. A round that takes 100 ms would hide 50 µs, and stamps stay unchecked |
| Compare every pair of rows | Exact, but quadratic in 1.9 million rows. Kept as the oracle of a property test |
| One pass in order of true time, keeping the one lower and one upper edge that can still bind | Chosen. Exact, in integers. It agrees with the pairs on random sets of ten rows, of which about half fit |

The pass needs its rows in order. A stamp is known late, and whether it was recovered only at the end, and the goals need
each device's whole track. So the rows are written as they come but judged at the end, from memory. For `collapse.toml`
that was 4.2 s and 450 MB. The price is that a violation shows when the run ends. Changes of rate, 15.8 million in
that run, are not kept: only each device's most extreme one is.

## Where the promises were read strictly

- One anchored device binds every interval in the mine, not only those of its part, as a heal can come at any instant.
- A sound device that flags itself counts as a false accusation.
- "Provable" needed a number. A shift of three half-widths leaves a whole half-width between the liar's interval and a
  neighbour's of the same size. Smaller lies are counted when flagged, but need not be.

## Ways in which the checker was fooled

| it believed | what that let through | now |
| --- | --- | --- |
| a stamp's own `copies` | `one-copy.toml` lost 174 issued stamps, and no promise was broken | the lab works out who was in range, up and willing |
| the last round that failed is the time to recover | 0.001 s at `sample_s = 30`, against 27 s at 0.5 | the first round from which it holds |
| a goal with no value does not apply | a recovery that had not happened when the run ended vanished | it is missed, or listed as open with the reason |
| safe answers are enough | one liar kept a mine in holdover for 95% of a run | `no_service` |
| promise 7 is about heat | nine lying voters moved the rate by 6.07 ppm | `dragged` |
| only answers can be wrong | forecasts failed in most sweep seeds: 82 µs forecast, 183 µs stated | `forecast`, `outlook` |

For the rate there were three references to choose from. True time fails, as sound crystals wander by 1 ppm each. A second run without
the liars is exact, but doubles the cost and cannot judge a run of processes. The rows already hold every counter reading, so the check
takes each clock's rate against its own crystal, less what it was before the fault, and averages over the sound devices. Its price is
that heat and shocks end the comparison, as the ensemble follows them with a lag.

## Wrong guesses in the goals

- "One side keeps its course after a heal" showed 721 µs against a limit of 100 in `collapse.toml`. The timeline showed
  why: no part had a quorum during the cut, and after the heal the whole mine slewed back to its anchor. The goal now is
  judged only when the heal brings no anchor back. The other heal of that run gave 16 µs, and `six-hours-small.toml` 20 µs.
- "Every stamp of a working device is issued" missed by one in the first demo: a run that is stopped can catch a stamp in
  flight. The last 2 s are now excused, as are those before a kill.
