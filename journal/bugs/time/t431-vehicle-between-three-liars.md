# T431: A vehicle between three liars

Fixed where the mine has a true survey, and impossible elsewhere. Found by an independent tester of suspected faults (a model).

## How it showed

At a crossing whose own device was dead, a liar in each of three arms made a vehicle's bounds miss by microseconds. It also flagged a sound device, which disagreed with the three.

## Cause

A vehicle takes the third-best edge, which allows for [two liars](../../time/a-vehicle-between-two-liars.md). The design sets no limit, as a vehicle's reach is no neighbourhood.

## Fix

A vehicle combines only sources, and tellers of a line, that the survey puts in the neighbourhoods of two devices. Those two must be heard themselves: the dead device at the crossing is the surveyed neighbour of all three liars, and has no neighbourhood.
A device that the survey does not place counts as before, so an unsurveyed mine loses nothing.

A vehicle no longer flags a source for disagreeing with the others. Fixed neighbours do that, and a vehicle still flags one whose timestamps contradict their own link.

| that crossing, with eight vehicles | before | after |
| --- | --- | --- |
| breaches on processes, one run | 59, two of them false flags | 0 |
| breaches simulated, seeds 2 to 4 | 0, 76 and 0 | 0 |
| p99 half-width, the worst of those seeds | 19.8 µs | 20.1 µs |

## What remains

With no true survey, no rule can be right. Let a vehicle hear any k sound devices, and give a time. Now put k liars round it, no two of them in any fixed device's reach, and let them send the same frames with their claims shifted.
They can name each other, and a survey says only who was a neighbour once. The vehicle gets frames that differ only by the shift, so it gives a shifted time. A vehicle that is always right has no time.

So it needs some limit on the liars that it hears. These would also raise the limit, and were not built:

| idea | why not |
| --- | --- |
| Only sources that name each other | It passes this script, whose liars do not think to |
| The fourth-best edge | Five neighbours serve a vehicle. It would need seven, where a tunnel may have six |

## Test

`TwoNeighbourhoods.*` and `suspects/vehicle_between_three_liars.py`. The remainder is `suspects/unsurveyed_vehicle_between_three_liars.py`, which limits the kinds, count, size and devices that it excuses.
