# Labels covered devices on the map

Seen by a reviewer of the pages (a model).

**How it showed.** An alarm's or a fall's label, with its white edge, painted out the next level of a large mine. A silent device there could not be seen.

**Cause.** A label kept clear only of other labels, and was drawn last.

**Fix.** It takes whichever of eight places lies on fewest devices, and one that needs attention counts for a hundred. A plain name that has no free place is left out. That of an alarm, a fall or a device that was sought is written anyway, and the devices under it are drawn again on top.

**Test.** `MapTest.test_no_label_covers_a_device` compares each of 8,000 devices' pixels with and without labels, in three views, at three scales, on a desk and a phone.
