# A parked vehicle forgot a holder that was only cut off

A vehicle's stamp stayed on two disks for good, beside two archives. It now forgets a holder only after 150 s out of reach.

**How it showed.** `LongLife`, seeds 1 and 3, at f9883c09. Both passed again once the seeds had moved.

**Cause.** To keep its index small, a vehicle forgets once a minute which of the holders that it has left have its archived entries. Any that it did not hear at that instant counted as left. So a holder that was cut off for some seconds was forgotten, and the loss of its disk was never made up. Both stories ended with a holder that was wiped and cut off.

**Fix.** A holder counts as left only once a parked vehicle would have given it up, and copied its entries again. With that alone, both seeds pass at that commit.

**Test.** `NearDebt.OfAParkedVehicleIsMadeUpThoughItsHolderWasCutOffAsItWasWiped`.
