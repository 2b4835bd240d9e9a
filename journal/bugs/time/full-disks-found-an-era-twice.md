# On full disks an era is founded twice

Found by an independent tester of timekeeping (a model).

## How it showed

After a new era and a restart, the mine was back in era 0: ±25 us, and 3,550 s off its line.

## Cause

The roster was not saved, and `restore` dropped the state of any other era, a later one too.

## Fix

A later era's row is left alone, and the device neither votes nor gives a time until it has that roster. `status` says so. The row of a rival era with the same number counts as a lost disk, not a new one.

## Cost

If every device has lost the roster, there is no time until it is installed again.

## Test

`time/full_disks_found_an_era_twice.py`; `Restart.ARosterThatWasNotSavedBringsNoEarlierEraBack`; `model/seatings.pml` with `ERAS`.
