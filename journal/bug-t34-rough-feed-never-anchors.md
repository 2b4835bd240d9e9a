# T34: A rough feed beside a fine one gives no true time

Found by an independent tester of the fixes to timekeeping (a model).

## How it showed

Sound feeds of 1 µs and 12 ms gave no anchor, and no bounds on true time.

## Cause

[T5's fix](bug-t5-one-wrong-feed-of-two.md) allowed an anchor's word only 10 ms, if the other was much narrower.

## Fix

It may be as wide as a feed can state, if its middle is within 20 ms of the other's. A liar's harm comes of moving the middle, and a sound server is seldom that far out. One that is gives no true time beside a fine feed, and both anchors say that nobody seconds them.

## Test

`Timekeeper.AFineFeedAndARoughOneAnchorTheMine`, `Timekeeper.AFeedTooRoughToAnchorStillBoundsTrueTimeBesideAFineOne`; open: `Timekeeper.DISABLED_AFeedThatIsFarOutWithinItsErrorBoundsTrueTimeBesideAFineOne`
