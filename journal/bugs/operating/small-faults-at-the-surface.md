# Small faults of the mirror and its readers

Found by an independent tester of the code against what it relies on (a model).

## How it showed

Files ran out with a few mirrors, or at the 496th seal. Ctrl-Z made the mirror blame its gateway. Other testers (models) ended a follower by cleaning `/tmp`, left a draft by a cut in a migration, and made the mirror take 523 MB for an answer of 3.

## Cause

The limit of open files was raised only past 100 segments. `EINTR` was taken for a timeout. Nothing made the folder again, removed the draft, or limited an answer's rows.

## Fix

Each is now done. An answer has at most 100,000 rows.

## Test

`tests/bugs/review/sixteen_mirrors_use_up_the_outlets_files.py`, `tests/bugs/review/seals_use_up_the_open_files.py`, `tests/bugs/review/paused_mirror_blames_its_gateway.py`, `tests/bugs/public/tmp_cleaner_ends_a_follower.py`, `tests/bugs/power/cut_migration_spoils_every_collect.py`, `tests/bugs/guards/one_gateway_bloats_the_mirror.py`.

## Cost

None.
