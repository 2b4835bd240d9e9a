# The cable carried alarms, but not the roster that checks them

Found by an independent tester of the fleet (a model).

## How it showed

Beyond a fall a sensor was replaced. Its delivered alarm never reached the control room's gateway, whose cable was sound.

## Cause

Rosters spread only by radio, and the board drops an alarm under a key that it does not know.

## Fix

Each gateway's daemon runs a second `Spreader` over the cable, so forks and merges are handled as on the air. The board also checks alarms against a rival branch of the same signer.

## Test

`fleet/alarm_misses_a_gateway.py`, `fleet/alarm_of_another_branch_misses_a_gateway.py`.

## Cost

A new kind of bulletin, which 0.5 passes over. A gateway holds a second index of the roster.
