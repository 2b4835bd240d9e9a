# A stalled disk had retries stamped again

Found by `retry_is_stamped_again_beside_its_holders`, which failed once while the machine's disk stalled.

**How it showed.** 27 of 30 retries got a second stamp while their log was coming back.

**Cause.** By reading: a retry waits past 12 s only if the log will be back within 55 s, at its pace so far. One stall made that pace hopeless.

**Fix.** The pace leaves out the longest pause. The limit of 55 s stays, so a longer stall still gives second stamps, as does one of 12 s before the first entry is back.

**Test.** `RetryKey.WaitsForARestoreThatADiskHasHeldUp`.
