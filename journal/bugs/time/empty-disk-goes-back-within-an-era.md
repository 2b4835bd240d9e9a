# An empty disk goes back within an era

Fixed: ceilings are told after every blackout, and a failed disk leans on more than one other. Found by an independent tester of the clients (a model).

**How it showed.** Feeds that were five minutes fast were mended in a blackout, which also cost one device its disk. Its time fell by 273 s, beside four neighbours that waited for their ceilings.

**Cause.** Neighbours warned only of earlier eras.

**The first fix.** A device whose start seemed to have begun before its last save told its ceiling in the same field. In the first era it took two such words, or one liar could keep a new mine silent.

At first every device then waited up to 4 s longer, for the slack that is added to a warning, and an older test failed. The ceiling has slack of its own, so that is taken off.

That left two holes, as T962. A setback of less than the blackout and 30 s went untold. And a device whose disk had failed gave times by one other disk, which might then stay off.

**Telling.** A device now tells its ceiling whenever it has to wait for it, in a field of its own, so that it also works in later eras. That is eight bytes in each beacon, for at most 68 s after a short blackout.
Two words are needed. They are passed on for as many hops as a failed disk may lean, and count their hops. Without the count, one liar beside one wild disk would have started an echo that kept the mine silent for good.

**Leaning.** The table is for a tunnel with three neighbours on each side, in which half of the disks fail at random, as in `upkeep.toml`. It is by a calculation on 30,000 devices.

| a device goes on while, within four hops | share of all that stop |
| --- | --- |
| one neighbour does, as before | 0 |
| two do | 0.01% |
| three do | 0.93% |

Three are needed, so that two still know if one lies or stays off. With under five neighbours two will do, as two failed disks would otherwise stop half of a mine of four. If all those disks stay off, nothing that is running knows the last time, which the promise excepts.

**Test.** `time/empty_disk_goes_back_after_feeds_are_mended.py`, `Restart.NorDoTheyOnADeviceThatLosesItsDisk`, `Restart.NorOnDevicesThatGaveTimesByDisksSomeHopsAway`, `Restart.ANewEraTurnsNoTimeBackThoughTwoDisksThatWorkedStayOff`.
