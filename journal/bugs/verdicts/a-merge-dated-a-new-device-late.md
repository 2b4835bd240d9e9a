# V3107: A merge gave sound stamps a caution on their dates

Found by a tester (a model), on real daemons.

**How it showed.** A device that the other branch had admitted made a stamp over 600 s before the merge. It then seemed to have stamped before it had its key.

**Cause.** The merge enrolled it with the date of the merge.

**Fix.** It is enrolled with the date of its first key.

**Tests.** `fleet/merge_dates_a_new_devices_key_late.py` and `Merge.KeepsTheDateOnWhichADeviceWasAdmitted`.
