# Survey feet were planned as metres

`plan` now knows the usual names of survey feet, yards and decimetres in a title.

**How it showed.** A tester that had not written the code (a model) titled points `Easting (ftUS)`. 2,207 ft were planned as 2,207 m, with no note. `Elevation (in m)` was refused as inches.

**Cause.** Titles with a remark in brackets had just been allowed, for `RL (mAHD)`. A unit that was not in the table read as such a remark. 0.7 refused the file.

**Fix.** The table has those units, and `in` before another unit is no inch. One that it still lacks is [named](an-unknown-unit-was-passed-over.md).

**Test.** `lab/plan_takes_survey_feet_for_metres.py`.
