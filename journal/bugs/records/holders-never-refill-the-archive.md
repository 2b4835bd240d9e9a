# Stamps that only holders had stayed out of the archive

Found by an independent tester of the records (a model).

## How it showed

A vehicle that got an empty disk elsewhere left a stamp unarchived for good. A new archive lacked a dead device's for up to 28 minutes.

## Cause

Holders uploaded only for a device that a gateway named, which it did ever more rarely, and never for that vehicle.

## Fix

A gateway names all the missing anew when the edition changes. Holders ask the archives about absent vehicles' entries then, and every ten minutes. Having empty disks named was rejected, as every device of a new mine has one.

## Test

`tests/bugs/records/vehicle_with_a_new_disk_strands_stamps.py` and `tests/bugs/records/dead_devices_stamps_are_not_refilled.py`.

## Cost

One question from each holder of a passing vehicle's entries.
