# Items had no arrival, or two

Found by an independent tester of the archive (a model).

## How it showed

After a backup was copied into a new archive, `events` missed 50 of 50. One bad page hid up to 4,096 items from `events`, the mirror and the catalogue. After a merge or a mending, events came twice. All exited 0.

## Cause

Rebuilding kept whatever arrivals it could read, from the first file that had each count.

## Fix

See [one arrival for each item](../../archive/one-arrival-each.md).

## Test

`tests/bugs/archive/restore_into_a_new_archive_hides_events.py`, `tests/bugs/archive/attached_events_are_not_catalogued.py`, `tests/bugs/archive/merge_repeats_events.py`, `tests/bugs/clients/bad_page_empties_the_stream.py`, `tests/bugs/clients/mended_archive_repeats_in_silence.py`.

## Cost

A mending keeps 8 bytes in memory for each item. A cursor inside the lost page is refused.
