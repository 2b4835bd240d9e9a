# A fast laptop puts a mine a day ahead for good

Found by an independent tester of suspected faults (a model).

## How it showed

After a blackout with the feeds down, `new-era` from a computer that was a day fast exited 0.

## Cause

Only feeds checked the date.

## Fix

The running device's time does too, or its group's, which is the middle of the calendars. A lead of over a minute needs `--date`.
An era that is signed away from the mine meets the same check in `roster install`, and needs `--era-ahead`. A device that is stopped or has no time cannot check it.

## Cost

A mine with no feed that began too early now needs `--date`.

## Test

`suspects/fast_laptop_unanchors_the_mine_for_good.py`, `time/era_from_a_fast_laptop_is_refused.py`
