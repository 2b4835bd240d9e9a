# V143: The end of a lease breaks a counter

Found by a model, while measuring the figures of `docs/inquiry.md` again. The fix of V1 caused it.

## How it showed

After a long split with no fault, `reconcile` wrote no `split` note, and each note of the far side had only its later landmark.

## Cause

When a lease ends, the mine-wide interval goes back to growing from an earlier one, and so widens by about 30 ms at once. That was taken for a step that wide links had hidden, so it ended every cut-off device's stretch.
I first suspected the fix of V110, but that costs only 8 of 29,015 ordered rows there.

## Fix

That widening ends no stretch, if it is no more than a further minute allows and the group interval is under 1 ms wide on both sides, which takes good links. A note still allows for any bend in the trails.

| `six-hours-small.toml`, after `reconcile` | version 0.3 | before | after |
| --- | --- | --- | --- |
| rows ordered against the one above, of 45,729 | 35,745 | 29,007 | 35,166 |
| pairs within 10 s that are ordered | 98.1% | 88.3% | 97.5% |
| pairs within 1 s | 81.5% | 63.6% | 79.9% |

No pair is ordered wrongly. In 80 seeded splits with a step of 0.3 to 25 ms near the end of the lease, three in four behind slow links, no time, gap or order was false.

A reviewer (a model) tried 150 more such splits, with steps of up to 60 ms, and found no false claim. In 97 others, with a step of 1.5 to 30 ms behind slow links around the end of the lease, no stretch crossed the step.

## Test

`test_the_end_of_a_lease_breaks_no_counter_so_a_split_is_bridged` in `tests/inquiry/test_counters.py`.
