# A GO was given during a known fork

Found by an independent tester of the fleet's tools (a model).

## How it showed

12 of 12 questions got a GO while `mine` said `forked_roster`. The other branch had a dead controller in the zone.

## Cause

Only reports of devices on the other branch counted, and those went to another gateway.

## Fix

The gateway's own word that it has been shown a fork stops every GO. So does that of more devices than may lie.

## Test

`tests/bugs/fleet/go_with_two_histories.py`.

## Cost

No blast is cleared until the fork is merged.
