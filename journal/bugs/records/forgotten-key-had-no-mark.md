# A retry whose key was forgotten had no mark

Found by a reader of the code (a model).

**How it showed.** A small disk kept only its latest 4,096 erased keys. A retry of an older event, minutes after its first try, got a new stamp with the retry's time and no mark.

**Cause.** Forgetting keys was not among the reasons to be unsure.

**Fix.** It is, for an hour and through restarts, if any of them may be under an hour old. Erased entries have no date, so the device notes where its log ends each hour. Keys of an earlier start count as young in its first hour.

**Cost.** A device that forgets keys within two hours of using them marks every keyed stamp that has no capture. That takes over nine a second, or one in two seconds on the smallest full disk. To mark after any forgetting would have cost every old device its UTC.

**Test.** `records/erased_keys_on_a_full_disk.py`.
