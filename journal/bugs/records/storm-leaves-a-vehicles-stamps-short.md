# A storm left a vehicle's stamps a copy short

Found by the test `promises_twists`, on a quiet machine.

**How it showed.** After the calm, a vehicle's stamps were on two devices and in one archive. That run was also too wide, for [another cause](../service/s940-an-impostor-widens-vehicles.md).

**Cause.** One of six further runs showed it. A holder was put back on an old disk 16 s after it had signed for a vehicle. The manual says that a vehicle cannot check the copies that it has left behind, and makes them again in turn, each half hour, unless an archive has them. The check gave it two minutes.

**Fix.** A storm now records where its vehicles drive. An archive's copy stands for one that a holder lost with its disk, if the vehicle has been out of that holder's reach since the stamp. So three copies are still owed. The product is unchanged.

**Test.** `tests/promises/test_planted.py`.
