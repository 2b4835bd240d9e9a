# T431: A vehicle between three liars

Fixed: a vehicle takes only surveyed sources, and with none it has no time. Found by an independent tester of suspected faults (a model).

## How it showed

At a crossing whose own device was dead, a liar in each of three arms made a vehicle's bounds miss by microseconds. It also flagged a sound device, which disagreed with the three.

## Cause

A vehicle takes the third-best edge, which allows for [two liars](../../time/a-vehicle-between-two-liars.md). The design sets no limit, as a vehicle's reach is no neighbourhood.

## Fix

A vehicle combines only sources, and tellers of a line, that the survey puts in the neighbourhoods of two devices. Those two must be heard themselves: the dead device at the crossing is the surveyed neighbour of all three liars, and has no neighbourhood.
A device that the survey does not place is a neighbourhood of its own. Until 0.8 any number of those counted, which left unsurveyed mines open.

A vehicle no longer flags a source for disagreeing with the others. Fixed neighbours do that, and a vehicle still flags one whose timestamps contradict their own link.

| that crossing, with eight vehicles | before | after |
| --- | --- | --- |
| breaches on processes, one run | 59, two of them false flags | 0 |
| breaches simulated, seeds 2 to 4 | 0, 76 and 0 | 0 |
| p99 half-width, the worst of those seeds | 19.8 µs | 20.1 µs |

## What remains

With no true survey, no rule can be right. Let a vehicle hear any k sound devices, and give a time. Now put k liars round it, no two of them in any fixed device's reach, and let them send the same frames with their claims shifted.
They can name each other, and a survey says only who was a neighbour once. The vehicle gets frames that differ only by the shift, so it gives a shifted time. A vehicle that is always right has no time.

So it answers `unsynchronized`, and `status` asks for a survey. That costs every vehicle its time in a mine that has none. It uses a reason that records already have, as gateways of 0.7 could read no new one. A survey that a fall has made untrue remains. No proof without a survey was found:

| idea | why not |
| --- | --- |
| Only sources that name each other | It passes this script, whose liars do not think to |
| Sources that are voters, of which few are faulty | That is assumed for the mine-wide interval alone, and a vehicle seldom hears three |
| Neighbours' signed lists, chained back to the voters | It is a survey, made afresh by every vehicle |
| The fourth-best edge | Five neighbours serve a vehicle. It would need seven, where a tunnel may have six |

The untrue survey has since been shown, as T2101. Two of the three liars were surveyed as neighbours, through a cross-cut that then fell in. On one seed of three, a vehicle's bounds missed 37 times, by up to 7 µs. Taking a surveyed link only while its ends name each other would pass that script, and no more: two liars can name each other. The frames are then those of three sound devices beside a cross-cut that stands. The vehicle could say `unsynchronized` only by doing so at every survey, as any may have become untrue.

## Test

`TwoNeighbourhoods.*` and `suspects/vehicle_between_three_liars.py`. With no survey: `suspects/unsurveyed_vehicle_between_three_liars.py` and `time/vehicle_asks_for_a_survey.py`. Open: `time/vehicle_on_an_untrue_survey.py`.
