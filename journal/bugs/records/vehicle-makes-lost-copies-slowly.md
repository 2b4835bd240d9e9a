# A moving vehicle made only 256 lost copies again, ever more seldom

Found by a tester that had not written the code (a model).

**How it showed.** 186 s after a fall took both holders, 1,240 of 1,500 stamps were on the vehicle's disk alone, and it counted none as short of copies.

**Cause.** The ration that keeps a vehicle from copying its history at each stop was applied to every entry, and doubled its wait whenever it found work. Entries that waited for it still counted as copied.

**Fix.** Entries whose holders have been wanted in vain for two minutes count as short, and go without a pause. The ration is left for those that have had new holders once already, unless those are known to be lost.

**What failed.** The two minutes at first ran on while the vehicle heard nobody, so one that had been out of reach copied everything again.

**Test.** `HandOver.AMovingVehicleCountsItsLostCopiesAndMakesThemAllAgain`.
