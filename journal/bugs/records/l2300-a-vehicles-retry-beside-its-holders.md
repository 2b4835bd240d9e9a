# L2300: A vehicle with a new disk stamped retries twice, beside their holders

Found by a tester that had not written the code (a model), on real processes with a sleeping radio.

**How it showed.** Parked vehicles made keyed stamps, lost their disks and were asked again. About one in four made second stamps, marked as possible retries, in 7 runs of 7.

**Cause.** Every wait for a lost log's holders left vehicles out, as theirs may be anywhere. A vehicle also links to only about five of those in range, which after a start need not be its holders.

**Fix.** On several channels, a vehicle that has lost its log has a keyed event wait for up to 55 s from its start. Once a neighbour shows that it knew the vehicle before, it introduces itself to all that it hears and that the survey puts beside its peers.

| each row adds to those above | runs that fail, of eight vehicles each |
| --- | --- |
| it waits 32 s, as a fixed device does | 1 of 1 |
| it seeks those beside its peers | 2 of 3 |
| it waits on while it hears one that has not answered | 1 of 3 |
| in place of that, it waits the whole 55 s | none of 9 |

The third row failed on a vehicle that heard no such device, so it can miss a holder's beacons for half a minute. That was not traced. One meeting took 47 s, so the bug stays open for those that take longer.

At first any vehicle with an empty disk sought those. Every simulated vehicle starts so, which moved all cold starts: eight seeds of a working vein had 424 late stamps, for 218.

**Test.** `RetryKey.OfAParkedVehicleWithANewDiskWaitsForItsHolders`, and `records/vehicles_retry_beside_its_holders.py`.

**Cost.** Such a vehicle's new keyed events wait as long, unless they are alarms. In heavy traffic it still links to only five.
