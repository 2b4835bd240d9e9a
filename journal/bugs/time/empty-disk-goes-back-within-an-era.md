# An empty disk goes back within an era

Found by an independent tester of the clients (a model).

**How it showed.** Feeds that were five minutes fast were mended in a blackout, which also cost one device its disk. Its time fell by 273 s, beside four neighbours that waited for their ceilings.

**Cause.** Neighbours warned only of earlier eras.

**Fix.** A device whose start seems to have begun before its last save tells its ceiling in the same field. In the first era it takes two such words, or one liar could keep a new mine silent.

At first every device then waited up to 4 s longer, for the slack that is added to a warning, and an older test failed. The ceiling has slack of its own, so that is taken off.

Telling the ceiling after every blackout would lengthen every beacon of a recovery, and was not built. So a setback of less than the blackout and 30 s goes untold. That, and a mine whose only working disks stay off, are open as T962. In the second, nothing that is running knows the last time.

**Test.** `time/empty_disk_goes_back_after_feeds_are_mended.py`, `Restart.NorDoTheyOnADeviceThatLosesItsDisk`.
