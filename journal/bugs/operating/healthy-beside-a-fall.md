# The map showed a fall under Healthy

Found by an independent tester of the pages (a model).

## How it showed

It did from 50 to 90 s after three devices died.

## Cause

The map draws a fall after one missed report, and the verdict waited for two.

## Fix

In between, the verdict is Unknown, with a finding that names the devices.

## Test

`MineViewTest.AMineIsNotHealthyWhileThoseBeyondAFallAreYetToBeCalledSilent`.

## Cost

None.
