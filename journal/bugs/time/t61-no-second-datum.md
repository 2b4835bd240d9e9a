# T61: No second datum puts the first rate right

Found while [T60](t60-a-first-rate-is-kept.md) was traced: one seed in 40 of a thin tunnel runs 31 ppm from the mean of its crystals.

## Cause

Only an heir can take the first turn, and an heir may not be smaller than its parent. In that mine no device that wished to found one had three mutual neighbours, though the first datum had four members.

After later fixes had shifted the draws, none of seeds 17 to 59 showed it. Of seeds 60 to 340, one did: 99 keeps its first datum, and is 15.6 ppm out.
Seed 168 is 16.4 ppm out although it had a second datum, which was not traced. Seed 200 had no time within the run's 140 s.

## Why it is open

| cure | result |
| --- | --- |
| Hold the first lease back for 100 rounds more | Tried. The same rate, with a first time at 148 s in place of 91 s |
| Let the heir have three members | A datum of three has no line to spare, which costs width for good, where this costs none |
| Turn the lines after the lease | Predictions are fixed by then, and steer it back. Freeing them is what lets liars drag the rate |

The rate is still the median of four oscillators, so no liar chooses it, and no interval depends on it.

## Test

`tests/bugs/lab/first_rate_with_no_second_datum.py`
