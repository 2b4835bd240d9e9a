# An alarm past the ration rang nowhere

Found by an independent reader of the journal and the manual (a model).

## How it showed

After eight urgent tremors, a gas alarm was delivered and on no page.

## Cause

The ration took away the signed mark.

## Fix

It takes away only the priority on the air.

## Test

`tests/bugs/suspects/alarm_past_the_ration_rings_nowhere.py`.

## Cost

A stuck sensor's alarms all reach the board.
