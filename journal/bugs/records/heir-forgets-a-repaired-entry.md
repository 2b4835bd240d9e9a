# A holder never sent on an entry that it had repaired

Found by the lab's audit, as `needless_exposure`, on its third seed.

**How it showed.** With no gateway, a vehicle's holder reported one entry as exposed for the rest of the run, and made no far copy.

**Cause.** It found the entry missing when its turn came, so the sender dropped the log. Only the repair of a device's own entries wakes the sender. A gateway's rounds hid that elsewhere.

**Fix.** A log stays in hand while an entry that the device answers for awaits repair.

**What failed.** Three drafts of the test passed or failed either way. A vehicle in reach hands the entry over again, which wakes the sender, and holders on opposite sides cannot repair each other.

**Test.** `HandOver.AHolderSendsOnAnEntryThatItHasHadToFetchAgain`.
