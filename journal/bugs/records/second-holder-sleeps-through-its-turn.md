# A vehicle's second holder slept through its turn

Known from a simulated road, and traced when a calm hour of one began to fail.

**How it showed.** With one gateway, a holder reported a vehicle's stamp as exposed for up to 65 s in calm.

**Cause.** While it waited for the lead, it learnt that the archive had the entry, as from the upload of a later one. The sender then dropped the log, though a far copy would soon be owed, and only the next round woke it.

**Fix.** A log stays in hand while any entry that is put off is unspread.

**Test.** `HandOver.AHolderThatWaitsForTheLeadMakesItsFarCopyOnTime`.
