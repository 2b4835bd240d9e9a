# Judging the air on mines that it was not tuned on

`meshtime-lab mines` draws four shapes of mine, of which 0.4 served only half.

## Problem

Version 0.4 was tuned on Kestrel Deep: a tunnel with eight neighbours, sixteen channels and few vehicles. The sweep of faults draws 8 to 24 devices and three stamps a second at most,
and passed while a dense level had no time at all. Nothing measured the main job across mines.

## Decision

`meshtime-lab mines` draws four shapes, with the ranges in [sweep.md](../../docs/sweep.md#working-mines).

| choice | why |
| --- | --- |
| Seeds take the shapes in turn | Four seeds then cover all. A random shape would leave one out of most short runs |
| The range is shortened until nobody hears over 30 | Junctions set the worst neighbourhood, and no formula for the shapes predicts it |
| Calm and accident are one run, and the calm is judged on the rows before the accident | The cold start is nearly half of a run's length, and is paid once |
| The load for each device brackets Kestrel Deep's 0.05 and the rockburst's 0.06, and nearly reaches the dense level's 0.13 | A mine that fails is then one that somebody needs |
| `--small` | A mine that collapses sends ten times the frames, so even a small one costs about two minutes of processor |

## Version 0.4

`mines --small --seed 1000 --count 12`. Shares are percent, in calm. Time frames include the accident.

| seed | shape | fixed + vehicles | hears: median/most | channels | loss | tight | not issued | time frames a second | witnessed | clear |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1000 | vein | 78+0 | 8/12 | 8 | 5% | 100 | 0 | 2.5 | 100 | 100 |
| 1001 | grid | 61+0 | 14/25 | 4 | 12% | 0 | 205 | 17.1 | 24 | 21 |
| 1002 | level | 68+12 | 19/22 | 16 | 6% | 99.5 | 0 | 3.3 | 27 | 68 |
| 1003 | decline | 47+7 | 10/18 | 16 | 4% | 99.92 | 0 | 6.5 | 94 | 100 |
| 1004 | vein | 36+4 | 8/14 | 4 | 10% | 91.85 | 1 | 7.4 | 11 | 13 |
| 1005 | grid | 71+6 | 13/22 | 6 | 4% | 5.051 | 130 | 18.9 | 13 | 15 |
| 1006 | level | 74+3 | 20/29 | 12 | 5% | 97.85 | 0 | 3.8 | 16 | 24 |
| 1007 | decline | 69+8 | 8/14 | 6 | 2% | 99.76 | 0 | 2.9 | 55 | 73 |
| 1008 | vein | 80+0 | 8/16 | 8 | 6% | 100 | 0 | 2.7 | 24 | 93 |
| 1009 | grid | 47+7 | 11/21 | 12 | 7% | 99.47 | 0 | 3.4 | 18 | 52 |
| 1010 | level | 46+4 | 22/26 | 8 | 6% | 0 | 429 | 20.4 | 2 | 2 |
| 1011 | decline | 41+7 | 8/22 | 4 | 18% | 0 | 364 | 15.2 | 8 | 15 |

Six of twelve served, and none kept to two time frames a second. We had guessed that a collapse needs hundreds of devices, or vehicles. It needs neither: seed 1001 has 61 fixed devices.
All five that collapsed have eight channels or fewer, and a device that hears over 20.

None of them broke a promise, as the checker then stood. `no_time` waits 300 s after a start, and nothing looked at exposed stamps.

At full size, with `--calm`, 3 of 8 served. The hundred that the target asks for have not been run.

| seed | shape | fixed + vehicles | hears: median/most | channels | loss | tight | not issued | time frames a second | witnessed | clear |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1000 | vein | 148+4 | 8/14 | 16 | 4% | 100 | 0 | 2.2 | 48 | 100 |
| 1001 | grid | 183+4 | 16/26 | 4 | 12% | 0 | 1125 | 17.4 | 6 | 13 |
| 1002 | level | 157+7 | 16/20 | 16 | 6% | 99.97 | 0 | 2.4 | 32 | 81 |
| 1003 | decline | 235+22 | 10/18 | 8 | 8% | 70.25 | 0 | 8.2 | 12 | 27 |
| 1004 | vein | 258+28 | 8/13 | 16 | 19% | 98.42 | 0 | 3.6 | 1 | 17 |
| 1005 | grid | 201+20 | 15/25 | 6 | 4% | 0 | 1611 | 16.5 | 12 | 19 |
| 1006 | level | 98+12 | 19/27 | 12 | 5% | 90.58 | 17 | 7.3 | 3 | 10 |
| 1007 | decline | 133+2 | 8/15 | 16 | 4% | 99.97 | 0 | 2.3 | 27 | 88 |

## The first steps of the air's redesign

The same small mines, which nobody tuned on. Figures are medians.

| build | seeds | served | p99 half-width, us | time frames a second | witnessed | clear |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4 | 12 | 6 | 156 | 3.8 | 18 | 24 |
| with trains | the first 8, of which 0.4 served 4 | 5 | 102 | 4.8 | 21 | 42 |
| also copies by rules, and air of its own for time (255ed62b) | 12 | 8 | 77 | 3.2 | 86 | 82 |

Seeds 1001, 1005, 1010 and 1011 still miss, and the last has no time.
