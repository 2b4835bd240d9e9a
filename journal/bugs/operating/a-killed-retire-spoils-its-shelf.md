# A killed `segments retire` left a shelf that was refused

A folder is now made with its final mode, so a command that is killed leaves none that looks like a mount point.

**Showed** once, in a storm: after `segments retire` had been killed four times and then run, `audit` called the archive sound. It did not recur in 251 tries with kills at random times.

**Cause.** The shelf was made, and then closed to others. Killed between the two, it left an empty folder that others may enter, which is what a bare mount point looks like. Every later run refused it and retired nothing, so the audit was right. The storm did not look at that exit code. That this was the storm's cause is inferred, as it kept no message.

**Found** by killing `retire` and `mend` with `strace` at each call that makes, renames, links, syncs or removes a file or sets its mode, and at every third `openat`. Only the kill at that change of mode failed. Wrong guesses: a date that stepped back, and a merged segment's parts standing in for it.

**Test.** `tests/bugs/storage/killed_retire_spoils_its_shelf.py`. The storms now require that the last run of each killed command exits 0.
