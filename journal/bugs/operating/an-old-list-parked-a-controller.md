# An old list parked a controller, and took it out of its GO

Found by an independent tester of the control room (a model).

## How it showed

A spare with no zone was put to work, and last month's list was loaded. Its zone got a GO 110 s after it died.

## Cause

The guard against old lists let empty zones pass, as they mean everywhere. For a parked device they mean nowhere. Parking itself was not guarded.

## Fix

The guard judges the row's whole result, and refuses to park a device again.

## Test

`fleet/old_list_parks_a_controller.py`.

## Cost

Parking a device for the second time needs `park` or `--overwrite`.
