# Exposure was understated after the loss of an issuer or its disk

Found by an independent tester of the records (a model).

## How it showed

Holders gave a dead issuer's stamp too low an age, and said nothing of a lost vehicle's for ten minutes. An emptied disk showed nothing exposed or restoring.

## Cause

Each unknown counted as good news.

## Fix

An heir counts its stamps as overdue, and takes over from a vehicle after a minute. A device is restoring until its neighbours have answered.

## Test

`tests/bugs/records/holders_give_too_low_an_age.py` and `tests/bugs/suspects/lost_vehicles_stamps_are_not_reported.py` and `tests/bugs/recorder/status_hides_exposure_on_an_emptied_disk.py`.

## Cost

An heir's age may be a minute too high.
