# Joining a drawing's lines without losing any

Lines are joined only across gaps, never along themselves, and an assertion balances the metres read against those planned and left out. A plan's layout lists the true place of each device.

## Problem

A junction was every mark that met another, and every mark within twice `--join-m` along one line. That relation is transitive, so a chain of short lines became one junction: 1,869 m were planned as 780.

## Joining

| option | result |
| --- | --- |
| Chain lines that share an end, and keep the old rule | Not built alone. It leaves legs between side shots, and lines with a rounding gap, to collapse as before |
| Chain them, and join the nearest approaches first, passing over any whose two places are already a short walk apart | **Chosen.** The walk is 32 times the gap, and at most 16 m, or four gaps if that is more. Near misses use the same rule, so they do not depend on how a line is cut up |

What failed on the way, all found by the new tests:

- **Chaining two copies of one line** made a path that went out and back, which became a ring of twice the length. A path is now cut where it turns back. That also mends a traverse that is surveyed in and out of a heading.
- **Twins as two runs between the same junctions** missed a copy that a third line had joined on one side only, which left 0.2 m of error and could leave devices doubled. A twin is now any run that other runs keep beside from end to end. The first guess was that this was the whole cause; 0.15 m remained.
- **One tolerance for twins** then dropped a run of a decimetre for a detour over the copy. Exact copies now go first, and near ones after.

A change of layer used to get a device. It no longer does, as the same mine on other layers would have had another plan. Names still steer the numbering, so that a ramp keeps one name and one count of metres past its levels.

## True distances

| option | result |
| --- | --- |
| Round each gap up to the spacing, as before | 22 neighbours in rooms and pillars, where there are 52 |
| Give the scenario the mean gap | Not built. It would invent links wherever gaps are longer than the mean |
| One spacing for each row | Not built. Each run would be a tunnel of its own, and `ramp@900` would be no place |
| **A column `devices_at_m`** | Every link of the scenario is a link of the drawing. Layouts without the column read as before, so no seeded run moves |

The model was not fitted again. On the 20 mines of `bench/planning.py --first 1001`, predicted over simulated went from 0.91–1.15 to 0.93–1.10 for the width, from 0.95–1.15 to 0.95–1.14 for the median current, and from 0.78–1.37 to 0.75–1.32 for the p99 current.

It is less good in a crowd. One panel of 82 devices, with junctions 20 m apart, was predicted 41 µs and 1.12 mA, and simulated once at 52 µs and 1.30 mA.

Places are written to the micrometre. To the millimetre, one of 173 seeded mines had a link at the very edge of the range in one drawing and not in another.

## Cost

A comb of 303 km takes 0.5 s of a core as long lines, where it took 1.1 s with more devices. As 337,000 `LINE`s of 0.9 m it takes 2.5 s and gives the same figures; it used to be refused. Each was timed once, on a busy machine.
