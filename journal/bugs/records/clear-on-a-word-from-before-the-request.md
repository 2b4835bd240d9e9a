# `get` said clear of an archive that was gone

Found by a tester that had not written the code (a model).

**How it showed.** Just after an archive was restored from a backup, or its gateway destroyed, `get` said `clear`.

**Cause.** An archive's word served clients for 25 s, and a far holder's proof for 2 s. A vehicle that asked a holder by way of relays got no fresh proof at all: such a request had no seal, so the holder gave its standing word, and the vehicle took that for a fresh one.

**Fix.** Only what is said after the request counts: see [one meaning of clear](../../records/one-meaning-of-clear.md). A vehicle's question is sealed for its holder.

**What failed.** The vehicle's fault was not suspected. Its test had let 5 s pass after the far holders died, and failed once that wait was taken out.

**Cost.** Each `get` on an issuer waits for a round trip.

**Test.** `Clear.*` and `HandOver.AVehicleCallsItsStampClearOnlyWhileItsFarCopiesAnswer` in `src/device/log`.
