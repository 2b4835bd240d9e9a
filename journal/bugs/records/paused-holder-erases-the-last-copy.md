# A paused holder erased the last copy

Found by an independent tester of the operator's tools (a model).

**How it showed.** A holder was paused during `collect --free`, and the archive was then lost. When the holder went on, it erased the last copy, 20 s after the issuer knew of the loss.

**Cause.** The collector's acknowledgement had waited in its socket. A seal had no age, and [the earlier fix](last-copy-is-erased-on-an-old-word.md) acted only on a restart.

**Fix.** The epoch for an acknowledgement changes with the holder's uptime, and counts for 8 to 16 s. It also ends with any pause that the holder notices, which is one of over 2 s or four beacons. That alone would not do, as a request can also wait at a relay or in the issuer's radio. A date in the request was rejected, as the holder may have no time.

**Still open (R802).** A holder erases on the issuer's newest word, and the issuer may not know of the loss yet. No rule can close that while `--free` erases on one archive's word: nobody can ask a collector that has left, and a disk can stall between any last check and the erase. [A silent gateway](dead-archive-has-the-last-copy-erased.md) no longer counts.

**Cost.** One more round trip for each holder, when it is told.

**Test.** `tests/bugs/records/paused_holder_erases_the_last_copy.py`, and `OldWord.*`.
