# Vehicles widen in calm (S980, open)

Found by the goals of a calm `working-district.toml`, with seed 88502.

**How it showed.** A vehicle met no new neighbour from 194 to 226 s. It widened to 874 µs, and fell into holdover. At 268 s it had no time for a moment.

**Cause.** Why it met nobody is not known. The later moment fits the rule that a counter which no link has witnessed for 58 s is not trusted.

**Trials.** These are the vehicles' answers in `_level_with_vehicles.toml`.

| | seeds | answers | wider than 200 µs | with no time |
| --- | --- | --- | --- | --- |
| 0.5 | 1 to 12 | 18,000 | 10 | 0 |
| `e29bba8b` | 1 to 12 | 18,000 | 42 | 4 |
| with no budget for vehicles' calls | 1 to 12 | 18,000 | 24 | 5 |
| if vehicles do not listen for those that they have left | 1 to 12 | 18,000 | 42 | 1 |
| 0.5 | 1 to 24 | 37,000 | 50 | 8 |
| `e29bba8b` | 1 to 24 | 37,000 | 53 | 16 |

Twelve seeds looked like a regression, and twelve more mostly undid that. Still, 13 runs of 24 show it, against 6 in 0.5. Neither trial cured it, so neither was kept.

**Test.** `tests/bugs/air/vehicles_stay_tight_in_calm.py`.

## One cause, found later

A trace showed a vehicle calling on four devices for 20 rounds and more, and none answering. It placed its turn after the sweep of its own sources, which were behind it. Ahead, past a junction, the sweep was then passing, and those devices were listening to each other.

It now keeps ten slots from every fixed device that it hears, which `Sweep.AVehicleLeavesASlotNearThatOfADeviceThatItHasOnlyOverheard` tests. On seeds 1 to 6, one answer was wide. There the vehicle took over 20 rounds to hear three devices at all. Keeping it to one channel while it looks did not help: two seeds of eight then had 19 wide answers between them. So the bug stays open.
