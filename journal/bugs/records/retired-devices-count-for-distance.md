# Retired devices counted towards a fall's length

Found by a tester that had not written the code (a model).

**How it showed.** Every third device of a surveyed tunnel was retired and taken away. `get` called a stamp clear whose far holder was then the fifteenth in the row, and a fall on 20 took it.

**Cause.** The survey keeps a retired device's links, and the map counted it as a stop.

**Fix.** A walk passes through a device that is retired or parked, and counts nothing for it.

**What was not done.** Dropping its links would open a loop where a run of them was buried, and put the two sides far apart.

**Test.** `Clear.GoesByTheDevicesThatAreLeftOnceSomeAreRetired` in `src/device/log`.
