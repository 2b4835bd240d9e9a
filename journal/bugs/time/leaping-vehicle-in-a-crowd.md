# Nobody flagged a vehicle whose counter leapt in heavy traffic

Mostly fixed. Found by a tester that had not written the code (a model). It came with the thinning of vehicles' turns.

**How it showed.** Among 24 vehicles, one counter stepped by 0.9 s. That vehicle went on with tight, wrong times for over 20 s, and nobody flagged it. 0.7 did so in 6 s.

**Cause.** The leap moves its turns and its listening, and nobody searches for a vehicle whose turns are thinned. It was mostly heard again after about 20 s. But a fixed device forgot a vehicle after 16.5 s, and no link looked back over 24 s for a contradiction.

**Fix.** A thinned vehicle is remembered as long as a fixed neighbour, and is the first to give way in a full table. Any link holds a new frame against its last points for 48 s, by the rated offsets alone.

| rule | unflagged, in `_vehicle_leaps_in_a_crowd.toml` |
| --- | --- |
| neither | 5 of seeds 1 to 6 |
| the vehicle is remembered | 5 of seeds 1 to 18 |
| and links look back for 48 s | 2 of those 5, and none of seeds 19 to 22 |

To search for each missed vehicle again would shut the fixed devices' cells, which is why that was dropped. It was not tried.

Thinning stays, as the bug that it cured was worse: [ordinary heavy traffic](../../air/a-budget-for-vehicles.md) made leases lapse for all behind it. This one takes a faulty counter, and misleads only that vehicle.

**What remains.** T2106. Flags come after 8 to 46 s, and on seeds 15 and 18 never, which was not traced. A vehicle could journal a fault that it finds in its own counter, as hosts do. That is untried.

**Test.** `Link.SoIsAJumpInASilence*` and `time/most_leaping_vehicles_in_a_crowd_are_flagged.py`. Open: `time/vehicle_in_a_crowd_is_flagged.py`.
