# A replaying liar crashed as it began

Found by the test `promises_twists`, in one of eighteen runs.

**How it showed.** "device 24 has ended by itself". That device was the lab's `replay` liar, and died of signal 11 in `Replayer::on_outgoing`.

**Cause.** It sends a remembered frame in place of some of its beacons. It draws that from its recent frames or its old ones. If its very first frame went among the old, the recent ones were empty, and it used the null pointer that it got. A process draws its liar's seed from its `boot`, so no fixed seed showed it. Devices do not have this code.

**Fix.** It then sends its own beacon. No draw has changed, so no seed moves.

**Test.** `Liars.ReplayMaySpeakBeforeItHasHeardAnything`, which crashes without the fix.
