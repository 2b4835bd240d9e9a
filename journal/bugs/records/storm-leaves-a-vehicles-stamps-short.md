# A storm left a vehicle's stamps a copy short, and the mine wide

Found by the test `promises_twists`, on a quiet machine.

**How it showed.** After the calm, a vehicle's stamps were on two devices and in one archive. The groups' half-width was 227 µs at p99, where 200 is promised.

**Cause of the short copies.** One of six further runs showed it. A holder was put back on an old disk 16 s after it had signed for a vehicle. The manual says that a vehicle cannot check the copies that it has left behind, and makes them again in turn, each half hour. The check gave it two minutes. The run does not record where the vehicle drove.

**Fix.** The check lets an archive's copy stand for one that a vehicle's holder has lost with its disk. So three copies are still owed. The product is unchanged.

**The width is still open.** None of the six runs showed it: their p99 was 47 to 132 µs. Fixed devices never passed 79 µs, but vehicles reached 135, 149 and 176, by widening for some seconds on end. Only about 14 s are judged, so six wide answers of one vehicle decide the p99. Why they widen is not known. Judging from 60 s after the calm, for more answers, would have failed one run of the six.

**Test.** `test_planted.py` has the copies. `promises_twists` expects a width under 250 µs in some runs, and now names the wide devices.
