# The cable carried alarms, but not the roster that checks them

Found by an independent tester of the fleet (a model).

## How it showed

Beyond a fall a sensor was replaced. Its delivered alarm never reached the control room's gateway, whose cable was sound.

## Cause

Rosters spread only by radio, and the board drops an alarm under a key that it does not know.

## Fix

Each gateway's daemon runs a second `Spreader` over the cable, so forks and merges are handled as on the air. The board checks alarms against the newest that it has, or a rival branch of the same signer.

The first version also gave that roster to the device. Three fault tests of forks then lost their set-up, and showed why that is more than a fix: an era or a seating signed on one side of a fall would reach the other, whose devices cannot hear its voters.

## Test

`fleet/alarm_misses_a_gateway.py`, `fleet/alarm_of_another_branch_misses_a_gateway.py`.

## Cost

A new kind of bulletin, which 0.5 passes over. A gateway holds a second index of the roster.
