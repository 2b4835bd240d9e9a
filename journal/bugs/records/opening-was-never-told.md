# The news of a cross-cut was never told

Found by `walk_outruns_a_new_crosscut`, which failed once on a loaded machine.

**How it showed.** With no survey, two minutes after a cross-cut opened, one issuer still called its stamp clear.

**Cause.** That run's logs do not say. Reading gave two, and each shows it in a unit test. A device dropped every opening for 4 s after any pause, as it does after a start. And if the news reached one end of the cross-cut by the long way first, with its hops spent, that end took its own meeting for an echo.

**Fix.** Only a start or a pause of 15 s drops openings. An echo with at least four more hops left is passed on again.

**Still open (R923).** An opening is unacknowledged, so a device that misses every telling keeps its old proof until its next walk.

**Cost.** At most two more short messages from a device for each opening.

**Tests.** `Crosscut.IsToldThough*`.
