# A paused holder erased the last copy

Found by an independent tester of the operator's tools (a model).

**How it showed.** A holder was paused during `collect --free`, and the archive was then lost. When the holder went on, it erased the last copy, 20 s after the issuer knew of the loss.

**Cause.** The collector's acknowledgement had waited in its socket. A seal had no age, and [the earlier fix](last-copy-is-erased-on-an-old-word.md) acted only on a restart.

**Fix.** The epoch for an acknowledgement changes with the holder's uptime, and counts for 8 to 16 s. A new epoch after each pause was rejected, as a request can also wait at a relay or in the issuer's radio. So was a date in the request, as the holder may have no time. An archive that is lost within those 16 s is still a race.

**Cost.** One more round trip for each holder, when it is told.

**Test.** `tests/bugs/records/paused_holder_erases_the_last_copy.py`.
