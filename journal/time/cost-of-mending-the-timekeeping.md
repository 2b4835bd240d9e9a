# What the mended timekeeping costs

The fixes of 0.4 cost up to 7 µs of half-width and up to 4% of current.

**Status:** A measurement of its day.

`scenarios/working-district.toml`, on 6d3272b and after the fixes. The later build has the radio's and the records' fixes too, so no figure is one change's alone.

| seed | p99 half-width, µs | most are tight after, s | time frames a second | median current, mA |
| --- | --- | --- | --- | --- |
| 1 | 166 → 171 | 85 → 85 | 2.11 → 2.13 | 0.913 → 0.928 |
| 2 | 164 → 164 | 89 → 89 | 2.06 → 2.07 | 0.901 → 0.909 |
| 3 | 154 → 158 | 88 → 133 | 2.10 → 2.10 | 0.895 → 0.927 |

No run had holdover or broke a promise. The slower start on seed 3 was not traced.

Calling each neighbour at once for a line that it had missed took seed 1 to 3.08 frames a second. Calls wait five rounds, unless there is a hand-over, a flag or a thin tunnel.
