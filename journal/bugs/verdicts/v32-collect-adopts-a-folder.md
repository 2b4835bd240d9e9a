# V32: `collect` adopted a folder of the auditor's

Found by an independent tester who followed other projects' bug reports (a model).

## How it showed

Any folder with `logs` in it became an archive, and `reconcile` then deleted files under its `notes`.

## Cause

`logs` was taken for a creation that was cut short, and old notes were removed by the folder.

## Fix

Such a folder must have an empty `logs` and only an archive's own names. Only notes are deleted.

## Test

`tests/inquiry/test_coverage.py`: `test_a_folder_of_the_auditors_is_not_made_an_archive`.
