# S134: A thin district starts slowly

Found by measuring `working-district.toml` with `mine.range_m=65`, where devices have four neighbours.

## How it showed

On seed 801 there were 3 to 17 groups for five minutes, and no time until about 345 s. The checker counts that against promise 7. Two earlier builds took 238 to 289 s on seeds 801 and 802, run without the scenario's events.
A third of the district takes 128 to 281 s on eight seeds, where 180 are allowed.

## What is left

We did not trace it, and tried no fix. Nor did we run the builds alike, so it may have got worse.

Open: `tests/bugs/radio/thin_district_starts.py`
