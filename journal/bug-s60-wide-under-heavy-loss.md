# S60: Wide intervals under heavy loss

Found by measuring `working-district.toml` with `radio.loss=0.25`.

The half-width was 444 to 462 µs at p99. With [more echoes in a beacon](echoes-in-small-frames.md) it is 371 and 385 on two seeds, where 200 is owed.

We believe, but did not measure, that the rest is age: each lost beacon adds a round in which a shock might have come. Leaving out channels does not help, as this loss is on all of them.
Only more beacons would, and the budget is two frames a second. That was not tried.

On four channels the district is at the edge too: 200 and 214 µs on two seeds.

Open: `tests/bugs/radio/tight_under_heavy_loss.toml`, at 332 µs, where it was 392.
