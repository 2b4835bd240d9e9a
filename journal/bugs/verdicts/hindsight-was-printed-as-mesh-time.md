# Hindsight time was printed as mesh time, and took UTC away

Found by a tester that had not written the code (a model).

**How it showed.** In a mine that was slewing to its feeds, a fall sealed the datum. After `reconcile`, 85 rows missed mesh time by up to 10.8 ms at ±15 µs, and ran backward against proven orders. In another mine, anchored rows lost their `utc`.

**Cause.** `room_of` printed hindsight time wherever it was the narrower, on the guess that the voters' group keeps mesh time. A new group need not. The narrower width then failed the test by which a row may be called UTC.

**Fix.** Hindsight has only its own columns, and a new column, `clock`, names each time's clock. The same mistake was in a second place: bounds on true time stood in for mesh time even where the row was not called UTC, as for a possible retry.

**Cost.** A sealed row's `half_width_ns` is that of mesh time again: 8 ms in the test, where its hindsight columns have under 3. Bundles of 0.7 are checked by their own rule, and both verifiers count such rows.

**Tests.** `Timeline.HindsightChangesNoRowsClock`, `test_any_accident.py` and `released_0_7`. `test_hindsight.py` required the wrong column to be narrow, and now requires it of the hindsight columns.
