# A passed warning gives a late starter too low a ceiling

Found by an independent reader of the changed tests (a model).

**How it showed.** In a unit test, a device that started 600 s after its relay got a ceiling 595 s below the last era's time. It was not shown on daemons.

**Cause.** The relay passed on what a running era's time had been at its own start.

**Fix.** It passes on the time as of now, and whether that runs on, so each device dates it for itself.

Rounding up at each hop would let an echo outgrow its source and use up the four hops. So relays round down, and prefer a nearer word unless a further one says 2 s more for each hop. The receiver adds 6 s a hop for that, which is the cost.

**Test.** `NewEra.AWarningThatIsPassedOn*` and `NewEra.AWarningThatComesBack*`.
