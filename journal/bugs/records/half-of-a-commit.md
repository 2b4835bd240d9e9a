# Readers guessed wrongly where a commit ended

Found by an independent tester of power cuts (a model).

## How it showed

After a cut or a kill, `events` hid the delivered alarm, refused a good cursor, or reported a loss that never was, and half a commit left a lasting fault. Other testers (models) saw a paused reader skip 400 events, and a slow copy fail its audit.

## Cause

Nothing marked a commit's end. A reader dropped the last commit whether or not it had ended, and could lay one commit's journal over another's pages.

## Fix

See [whole commits](../../archive/whole-commits.md).

## Test

`tests/bugs/power/stream_of_a_cut_archive_hides_the_last_alarm.py`, `tests/bugs/power/torn_commit_leaves_a_gateway_unsound.py`, `tests/bugs/clients/killed_mirror_voids_a_good_cursor.py`, `tests/bugs/clients/mirror_skips_records_after_a_stall.py`, `tests/bugs/clients/reader_leaves_records_open_to_all.py`, `tests/bugs/archive/rsync_of_a_running_archive_is_damaged.py`.

## Cost

None.
