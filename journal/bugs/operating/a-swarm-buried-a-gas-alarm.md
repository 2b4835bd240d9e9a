# A swarm of alarms held a gas alarm up for four minutes

Found by an independent tester of the control room (a model).

## How it showed

A battery device raised 100 tremor alarms a second for a minute. 93% ended in doubt, and a gas alarm among them was delivered 220 s after calm.

## Cause

The fix that let alarms keep their mark past the ration also let all of them past the limit for radio time.

## Fix

An overloaded device takes alarms within the ration, and 16 more at a time under each label, up to 128. Refusing all past the ration, as 0.5 did, would let tremors shut the gas alarm out.

## Test

`fleet/alarm_in_a_swarm_is_left_in_doubt.py`.

## Cost

Repeats of an alarm can be refused while the radio is overloaded.
