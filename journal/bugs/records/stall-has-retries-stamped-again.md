# A stalled disk had retries stamped again

Found by `retry_is_stamped_again_beside_its_holders`, which failed once while the machine's disk stalled.

**How it showed.** 27 of 30 retries got a second stamp while their log was coming back.

**Cause.** By reading: a retry waits past 12 s only if the log will be back within 55 s, at its pace so far. One stall made that pace hopeless.

**Fix.** The pace leaves out the longest pause. That left stalls of 90 s, and those of 14 s before the first entry was back. So both limits now also leave out the longest time for which the device's own disk has held up the search. Nothing could have been logged in that time. Only one stall counts, so that a disk which is always slow still logs the event.

**Still open (R921).** If only the holders' disks stall, they look like neighbours that never answer, and the event is logged after 12 s. To wait for them would leave new events unlogged just after a fault.

**Test.** `RetryKey.WaitsForARestoreThatADiskHasHeldUp` and `.WaitsForARestoreThatAllDisksHaveHeldUp`.
