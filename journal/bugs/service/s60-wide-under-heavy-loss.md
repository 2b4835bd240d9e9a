# S60: Wide intervals under heavy loss

Found by measuring `working-district.toml` with `radio.loss=0.25`.

The half-width was 444 to 462 µs at p99. With [more echoes in a beacon](../../air/echoes-in-small-frames.md) it is 371 and 385 on two seeds, where 200 is owed.

We believe, but did not measure, that the rest is age: each lost beacon adds a round in which a shock might have come. Leaving out channels does not help, as this loss is on all of them.
Only more beacons would, and the budget is two frames a second. That was not tried.

Two cheaper cures were tried, on two seeds. Neither moved the width by more than the seeds differ.

| change | p99, µs |
| --- | --- |
| none | 332, 308 |
| claim the instant of one turn earlier, so that a lost frame is bridged from both sides | 339, 301 |
| give the timestamps of the last two beacons always | 341, 286 |
| both | lost its time; 294 |
| two turns earlier, with the timestamps | 338, 427 |

On four channels the district is at the edge too: 200 and 214 µs on two seeds.

Open: `tests/bugs/radio/tight_under_heavy_loss.toml`, at 332 µs, where it was 392.
