# V100: A store under another name is passed over

Found by an independent tester of the operator's tools (a model).

`collect` knew a renamed store only if its name began with `store.db`, so `store (1).db` was left out in silence, with its stamps. It now looks at the first page of any file outside the operating system's folders.

A tester of the fixes (a model) had read that `x.tar.gz.gpg` and `x.tar.gz.001` were passed over too, as only two endings were looked at. Now all are.

Test: `test_a_store_under_another_name_is_named_and_is_not_listed_as_read` and `test_what_is_packed_on_a_whole_disk_is_named_unless_it_is_the_systems`, in `tests/inquiry/test_any_sources.py`.
