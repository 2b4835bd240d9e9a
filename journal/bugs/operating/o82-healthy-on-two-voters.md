# O82: Healthy, though one death stops the time

Found by an independent tester of the operator's tools (a model). Version 0.3 has it too.

## How it showed

Seven devices ran with two voters, seated while the others were off. `mine` said Healthy.

## Cause

`no_spare_voter` was held back whenever the seats allowed no spare, which was meant for a mine of one or two devices.

## Fix

It is held back only if fewer than three devices could vote.

## Test

`MineViewTest.TwoVotersAreHealthyOnlyIfNoOtherDeviceCouldHaveASeat`

## Cost

Such a mine is not healthy until `roster reseat` is run.
