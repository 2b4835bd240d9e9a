# O70: `enrol` and `rotate` check no clock

Found by an independent tester of the operator's tools (a model).

## How it showed

Beside an anchored device, a computer that was an hour fast enrolled devices whose receipts then did not count. One that was slow dated a move from the spreadsheet before a stamp that it followed.

## Cause

Only `place`, `revoke` and `retire` asked the running device.

## Fix

They take the date as `place` does. If the device cannot be asked, they warn and go on, as they never needed one.

## Test

`tests/bugs/host/fast_laptop_dates_a_new_key.py`

## Cost

None.
