# A fault that no link shows

No baseline outlives a minute, and older bounds widen by the slip, which cured all 11 failing cases of 40 for up to 4% of width.

A counter steps by 5 ms while its device's frames are 10 ms late. No link is contradicted, so the device goes on from its old bounds, and is still wrong when its 60 s of excuse end.
Eleven of the 40 cases in `tests/faults/late_steps.py` broke a promise. [The review that found it](checking-the-leases.md#a-fault-that-no-link-shows) tried three cures.

## Why those failed

Each tried to *notice* the step. But late frames look exactly like it, so a cure that noticed every step also dropped sound bounds on a busy radio: 59 µs became 15 ms.

The promise does not ask for noticing. It asks that nothing a minute old is still believed. So we listed all that a device carries on its own counter:

| carried | for | cure |
| --- | --- | --- |
| a link's frames and its baseline | 24 s each | none needed |
| a ruler's baseline | 54 s, on frames up to 24 s older, in a bearing that a forecast keeps 30 s more | age is counted from the oldest frame, and the bearing itself changes to a younger baseline |
| the mark of holdover, and bounds on true time | for ever | widened by the slip |

## The slip

If this counter is the neighbourhood's one fault, every neighbour is sound. So true time is within the ratings of this counter *or* of the fastest and slowest neighbours.
Only the excess over those need be added, and for a device of middling rate there is none. The fastest of nine pays about 11 ppm, on the 531 ppm of holdover.

Considered and not built:

- **Taking bounds on true time afresh from neighbours.** A trial of this left 6 of the 40. It does nothing for the mark, which beacons do not carry.
- **Baselines of 24 s for everything**, which need no ageing. By the formula that costs about 5% of the half-width, always.
- **Ageing a fix in the device's rounds.** That was there already for true time, and was the cause of `slight-fault-at-a-cut`: a forecast took the device back to the fix as it had been.
  Ageing is now a function of the reading, so forecasts foresee it. A record holds the bearing as it stood at its reading, so its format did not change.

The spans must join, so the slip also replaced the rule for a link that is newer than the bounds.

## What it cost

All 40 cases pass, with no false flag. Kept edges were deleted in the same change, and vehicles [went to three sources](a-vehicle-between-two-liars.md). p99 half-width in µs:

| mine | before, at `e7a9391` | after |
| --- | --- | --- |
| `one-tunnel.toml`, seeds 1 and 2 | 61.0, 59.2 | 60.9, 58.0 |
| `field-tunnel.toml`, seeds 1 and 2 | 89.1, 88.7 | 87.0, 91.1 |
| a district of 700 devices with feeds and 30 vehicles; its vehicles alone | 98.6; 80 | 100.0; 83 |
| `slow-radio.toml` | 2,728 | 2,747 |
| `wide-links.toml` | 27,407 | 27,535 |

A fix that nothing renews now widens faster, as its baseline shortens. That shows in forecasts of 20 s and more, and was not measured.

## What we got wrong

- Forecasts looked for the widest interval at a few corners, and ageing added new ones. The sweep found it at its 566th seed: a bearing aged while a margin was closing.
- The same was true of the clock. A step that showed after 71 s had it set afresh, as the last good comparison seemed 18 s old. That comparison rested on older frames. It took 160 more cases, of both signs, to find.
- The slip reached the surveys, but not the older bearing that the grounds keep while it is the tighter. A forecast then carried that past the minute, in 3 of 200 further cases.
- A leap of 45 minutes was not flagged. A link ignored frames that were old by the *neighbour's* counter, and after the leap all were.
- Three seeds gave answers minutes out after a step back, and the negative counter was blamed. In fact the device was asleep, and its alarm was a counter value, so nothing called it until the counter had come round again.
  No device can cure that from within. The host must now end each wait by a span or a watchdog.
