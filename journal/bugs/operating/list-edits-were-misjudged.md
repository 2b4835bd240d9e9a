# A spreadsheet's edit was ignored, and an unedited cell obeyed

- **Found by:** an independent tester of the fleet's tools (a model).
- **How it showed:** a dead controller was left out of a GO.
- **Cause:** `listed` was looked up only by the row's key, and outlasted a restore.
- **Fix:** it is looked up by any of the device's keys, and a merge drops it.
- **Test:** `fleet/edit_beside_a_new_key_is_ignored.py`, `restored_folder_undoes_a_move.py`.
- **Cost:** after a merge, an edit back to an earlier value needs `--overwrite`, as the warning says.
