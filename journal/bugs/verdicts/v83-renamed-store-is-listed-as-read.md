# V83: A renamed store was listed as read

Found by an independent tester of the operator's tools (a model).

## How it showed

`store.db.old` was among the sources, with its digest and no problem. None of its rows was taken.

## Cause

Every file whose name starts with `store.db` was listed, and only the store's own were read.

## Fix

Only what is read is listed. Any other such file is named, with what to do, and `collect` exits 1.

## Test

`test_a_store_under_another_name_is_named_and_is_not_listed_as_read` in `tests/inquiry/test_any_sources.py`.
