# Holders that kept pausing held a lost issuer's alarm up

Found by `alarm_of_a_buried_sensor_is_late`, which took 45 s once on an overloaded machine. Twelve more runs took 17 to 19.

**Cause.** That run's logs show only delays of about 2 s. By reading: a holder listened for 12 s before it missed an issuer, and each pause of 2 s began those again.

**Fix.** Only a start does, or a pause long enough for the radio to drop a sound neighbour.

**Test.** `ArchiveDebt.HoldersThatKeepPausingStillSendALostIssuersAlarm`.
