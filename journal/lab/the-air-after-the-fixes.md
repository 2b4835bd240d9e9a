# Did the fixes cost the air anything?

None of four suspected faults was new in 0.6, though heavy loss may leave twice as many stamps late.

**Status:** A measurement of its day.

These are simulations of 0.5 and `e29bba8b` on the same new seeds, each judged by its own checker.

| suspect | 0.5 | after | verdict |
| --- | --- | --- | --- |
| S582, seeds 94101 to 94140: runs whose p99 wait is over 3 s, and the median run | 2; 1.6 s | 0; 1.8 s | not new |
| S780, seeds 94101 to 94108: runs in which a device lacks the time in the last 150 s | 2 | 0 | no sign of harm |
| `uploads_under_heavy_loss.toml`, the same seeds: late stamps | 0, 0, 16, 12, 20, 3, 0, 0 | 17, 15, 61, 6, 0, 9, 0, 0 | not new, but perhaps twice as many |
| `district-accident.toml`, seed 94521: late stamps | 1,112 | 1,052 | not new; 0.5 did not count them as broken promises |

## A calm district

In 330 s of `working-district.toml` with no events, `b996efc7` missed goals that 0.5 met.

| seed | missed | why |
| --- | --- | --- |
| 88501 | a stamp wait of 613 ms, for 600 | 0.5 had 587 to 596 on these seeds, so the goal has no slack |
| 88502, 88503 | under 0.03% of answers not anchored, or in holdover | [vehicles](../bugs/service/vehicles-widen-in-calm.md) |
| 88503 | a p99 current of 2.19 mA, for 2.1 | not traced; 0.5 had 1.70 on that seed |

## The manual's figures

The district, the dense level, the gateway's tunnel and the far alarms ran on seeds 94601 to 94603. The district's p99 current was 1.85, 1.78 and 2.14 mA.

## Seed 118 of the sweep

It failed at `b64dc3ac`, and does so again there. Its 24 sleepers share one slow channel, where one hears fourteen others. After a cut, the first time took 296 s, and most stamps were left in doubt until 415 s. Waits were still 0.3 to 17 s after that, and two more passed 20 s. That is S22. Later code passes it, but nothing was done to mend it.
