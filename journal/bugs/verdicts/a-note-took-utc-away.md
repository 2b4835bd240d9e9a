# A note could take a row's UTC away

Found by `test_any_accident.py`, on seed 7006.

**How it showed.** A stamp lost its `utc`. No time was wrong. The radio has changed since and that seed now passes, so the cause was found by reading, and is not proven to be that seed's.

**Cause.** A row is called UTC if that at most doubles its half-width, and this was measured from its printed time. A row that its neighbours had pushed off its middle had a wider half-width, and so passed. Notes move the neighbours.

**Fix.** It is measured from the row's own middle, in both verifiers. Notes only narrow a synchronized row's bounds on true time, so they can no longer take UTC away. Older bundles are checked by their own rule.

**Test.** `Timeline.NoRowLosesUtcWhenNotesNarrowTheBoundsOnTrueTime`.
