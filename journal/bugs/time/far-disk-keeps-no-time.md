# Time goes back beyond the neighbours of a sound disk

Found by an independent tester of the core (a model).

**How it showed.** Six adjacent disks of ten refused writes. After a blackout and a new era on earlier calendars, three devices went back by 188 s.

**Cause.** A device gives times by a disk up to four hops away, but that disk's warning went only one hop.

**Fix.** A warning is passed on for as many hops, by devices whose own says less. It counts its hops, so it cannot outlast its source.

If every such disk stays off, nothing in the mine knows those times, as when a disk is lost together with its neighbours.

| other option | why not |
| --- | --- |
| Go by a neighbour's disk only | A stretch of full disks would lose its time |
| Voters refuse an era that is behind their disks | The sound disks need not be voters' |

**Cost.** In a new era, a liar's false warning delays devices within four hops, and no longer only its neighbours.

**Test.** `time/far_disk_does_not_keep_the_time.py`
