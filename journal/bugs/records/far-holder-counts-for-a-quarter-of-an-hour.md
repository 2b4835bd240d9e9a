# A far holder counted for a quarter of an hour after losing its disk

Known from reading, in an earlier release.

**How it showed.** `status` and `mine` showed nothing exposed.

**Cause.** A far copy counted until it was doubted. A battery asked only each 15 minutes while a gateway's rounds came, though those name only silent devices. On crowded air it did not ask at all about what one archive had. And a saved copy counted from the start.

**Fix.** A proof lasts three minutes, and none outlasts a start. Batteries ask every two. The logs that depend on one holder take turns, as a holder with a new disk can prove what it was given since.

**Cost.** See [one meaning of clear](../../records/one-meaning-of-clear.md).

**Test.** `Exposure.CountsNoFarHolder*` in `src/device/log`.
