# Vehicles call without a budget

Found by a developer (a model), by counting calls on the road of S251.

## How it showed

With five vehicles for each fixed device, one call in six was answered, and about half of all answers had no mine-wide time.

## Cause

A vehicle greets each source that does not serve it, and repeats each call that fails. Greetings were a quarter of all calls: 80,000 in 110 s. The rest after a frame goes by its length. A greeting is short, but takes a whole cell of its receiver. So the fewer were answered, the more were sent.

## Fix

In a crowd, a vehicle's greeting counts six times. Repeated calls to or from a vehicle rest longer with each failure, unless they carry an alarm.

| the road, seeds 2 and 3 | before | after |
| --- | --- | --- |
| time frames a second | 7.5, 7.8 | 6.2, 6.3 |
| synchronized, with vehicles, % | 58, 49 | 64, 58 |
| stamps not issued, of about 4,150 | 293, 277 | 259, 243 |

The fixed devices were then synchronized throughout. On `_vehicle_crowd.toml`, 80% of answers were tight before, 85% with the first rule alone and 81% with the second. Tripling the rests of all vehicles' traffic left 21 stamps unissued, for 4. The second rule alone left 10, so a vehicle's stamps may pay for it.

S180 stays open. So does S251, as two seeds cannot close it.

## Test

`air/new_group_crosses_a_busy_road.py` allows seven time frames a second.
