# O63: GO for an empty place

Found by an independent tester of the clients (a model). Version 0.3 has it too.

## How it showed

`mine --place "$PLACE" firing-box`, with the variable unset, said GO for the one device.

## Cause

An empty place was taken for none.

## Fix

It is bad input, as is any place that no device has.

## Test

`MineViewTest.APlaceTakesEveryDeviceThatItCouldMeanAndShowsTheRest`

## Cost

None.
