# A new device in an old mine marked its stamps as possible retries

Found by a tester that had not written the code (a model).

**How it showed.** A device was first switched on beside neighbours that had run for eleven minutes. For an hour its keyed stamps with no capture had no UTC. No test had run that long before a first start.

**Cause.** A neighbour forgets a contact after ten minutes of silence. So it said that it might have known any asker since its own start, and the new device took that for a memory.

**Fix.** Neighbours remember whom they have forgotten. A device at its first start says so, and is told only what is sure. Any other still gets the guess, which in a crowd is what makes an empty disk search for its holders.

**Test.** `PossibleRetry.IsSignedAtAFirstStartInAnOldMineOnlyIfANeighbourHasKnownTheDevice`.

**Cost.** One flag, and a number for each former neighbour. Beside a neighbour of 0.7, a new device still marks its first hour.
