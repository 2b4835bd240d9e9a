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

**A second trace.** Flags still came after 8 to 46 s, and on two seeds of 22 never. A log of every frame to and from the vehicle showed three waits.

- Its sources go on echoing its old turns for 16 rounds, so it took them to be listening, and greeted none for about 17 s.
- A short echo needs its reader to guess the time, which the leap has spoilt. The vehicle gave those up after 12 of its own turns, or 20 s.
- Its turn can land in the sweep, when its sources listen only to each other. It kept clear of that by their slots' numbers, which no longer matched its rounds. On seed 18, four sources never heard it again.

**A second fix.** The vehicle cannot prove the leap, but it hears everybody's turns move. It greets a source whose rhythm leaps. While two of the last three that it heard are out of step with its group's course, it gives long echoes, and shifts its slot to where it was in their rounds. No bound rests on any of that.

| on seeds 101 to 120, with leaps of 0.12 to 2.5 s | median wait for a flag, s | longest | median of its wrong answers, one asked in 2 s |
| --- | --- | --- | --- |
| before | 20.5 | 32, and one never | 15.5 |
| going only by turns that opened | 5.5 | 15, and one never | 12.5 |
| **going by any turn that it hears (kept)** | 4.5 | 15 | 9.5 |

The last row was chosen for seed 102, where the vehicle had only two sources. On seeds 201 to 232, which were not tuned on, the median is 5 s and the longest 19. The three changes were not measured apart. `air/time_passes_a_crowded_fork.py`, with 220 sound vehicles, gave the same counts with and without them.

**What remains.** T2106. Only a device that heard the vehicle in the 48 s before can show the leap. So one that had hardly any source, or that drives away from them all, can still go unflagged, and real daemons have been run only once since, with a flag after 4 s. The vehicle itself still takes 10 to 50 s to find the fault. It could then journal that, as hosts do, which is untried.

**Test.** `Link.SoIsAJumpInASilence*`, `Road.AThinnedVehicleWhoseRoundsLeap*`, `Traffic.OneDeviceThatIsOutOfStep*` and `time/most_leaping_vehicles_in_a_crowd_are_flagged.py`. Open: `time/vehicle_in_a_crowd_is_flagged.py`.
