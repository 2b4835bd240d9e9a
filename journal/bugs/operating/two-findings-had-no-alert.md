# A fork that was only heard of, and an unseen part of the mine, fired no alert

Found by an independent tester of the fleet's tools (a model), by reading.

## How it showed

`mine` said `forked_roster` or `unseen`, and the packaged rules were silent.

## Cause

Those are findings on the mine, and the general rule covers only problems of devices.

## Fix

`MeshtimeRosterForked` and `MeshtimeDevicesUnseen`.

## Test

`tests/client/alerts_test.yml`, through promtool.

## Cost

None.
