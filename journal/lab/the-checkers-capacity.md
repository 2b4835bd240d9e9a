# The checker's capacity is what a gateway takes

The checker now excuses a late stamp only past 11 × √channels × (1 − loss)⁴ stamps a second within five hops, where the factor was 1.5. No shipped accident is over that, so all their late stamps count. Eleven simulated cases and four trials of the sweep showed more, and each now has a bound under an open bug.

## The problem

The old figure was a sixth of what the manual said that a gateway takes. It put 3,435 of the 8,000 devices of `rockburst.toml` over the capacity, with every vehicle, and so excused 80,249 of its 84,511 late stamps under 0.6. It excused losses in the same way.

## The figure

A gateway takes 9.8, 18 and 49 stamps a second on 1, 4 and 16 channels. The new factor gives 9, 18 and 36 at a loss of 5%. The powers of the loss and of the bit rate are as before, and were not measured. `Load.OfTheTargetAndTheAccidentsIsWithinTheCapacity` draws each scenario's stamps without simulating it, which takes 2 s for all. The same drawing picked out the tests that the old figure could have excused, and only those were run.

To drop the excuse altogether would fail runs that ask for more than any radio carries, which the promise does not cover.

## What it had hidden

| case | breaches | bound, and bug |
| --- | --- | --- |
| `new_group_crosses_a_busy_road` | 5,098 of 7,591 stamps late, 992 for minutes | 7,000, R220 |
| `fall_near_a_swamped_gateway` | 1,219 of 5,089 late, 479 for minutes, 469 lost | 3,500, R5 |
| `busy_grid_gets_its_time` | 917 of 3,255 late, 1 for minutes | 1,400, R220 |
| `lossy_crowd_issues_its_stamps` | 625 of 1,319 late, 58 for minutes | 1,400, R220 |
| `stamps_in_a_full_room`; `fifty_on_four_seeds` | 923; 620 late | 1,300; 1,000, R176 |
| `burst_in_a_full_room`; `burst_in_a_packed_room` | 293; 212 late | 450; 400, R176 |
| three more falls at a dead end | 1, 12 and 12 late | 150 each, R170 |
| the sweep's seeds 11, 105, 144 and 9920192, on slow radios | 330, 189, 1,063 and 377 late | 2,500 each, and 1,500 for the last, R220 |

So a crowded road, a dense grid and a packed room carry far less than a gateway does. That is a fault of the product, and the checker no longer takes it for a law.
