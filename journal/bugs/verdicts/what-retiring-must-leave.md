# Retiring spoilt bundles and covers, and attaching brought too much

Found by an independent tester of the archive (a model).

## How it showed

After a retirement, every later bundle was `NOT SOUND` if one stamp had had no time. A covered record was in doubt when only its day was attached. Attaching a day brought later days too.

## Cause

The checkpoint over an undated stamp bears on all time, and was not kept. A cover is followed back from its last entry. Rows that are added again counted for the times of the segment that they landed in.

## Fix

Such checkpoints are added again, as accusations are. `attach` brings the rest of a covered run. Rows that were added again have no part in a segment's times.

## Test

`tests/bugs/archive/retiring_spoils_every_bundle.py`, `tests/bugs/archive/attached_day_loses_its_cover.py`, `tests/bugs/archive/attaching_a_day_takes_all_later_days.py`.

## Cost

A day with a revoked device's records can bring that device's whole start back.
