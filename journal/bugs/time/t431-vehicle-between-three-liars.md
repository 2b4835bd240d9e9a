# T431: A vehicle between three liars

Found by an independent tester of suspected faults (a model).

## How it showed

At a crossing whose own device was dead, a liar in each of three arms made a vehicle's bounds miss by microseconds.

## Cause

A vehicle takes the third-best edge, which allows for [two liars](../../time/a-vehicle-between-two-liars.md). The design sets no limit, as a vehicle's reach is no neighbourhood.

## Why it is open

No rule can meet that. Let a vehicle hear any k sound devices, and give a time. Now put k liars round it, no two of them in any fixed device's reach, and let them send the same frames with their claims shifted.
They can name each other, and a survey says only who was a neighbour once. The vehicle gets frames that differ only by the shift, so it gives a shifted time. A vehicle that is always right has no time.

So it needs some limit on the liars that it hears. These would raise the limit, and were not built:

| idea | why not |
| --- | --- |
| Only sources that name each other | It passes this script, whose liars do not think to |
| The fourth-best edge | Five neighbours serve a vehicle. It would need seven, where a tunnel may have six |
| Only sources that the survey puts together | Unsurveyed mines would have no vehicles' time, and a fall can part them |

## Test

Open: `suspects/vehicle_between_three_liars.py`
