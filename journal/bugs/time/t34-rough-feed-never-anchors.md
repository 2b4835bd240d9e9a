# T34: A rough feed beside a fine one gives no true time

Found by an independent tester of the fixes to timekeeping (a model).

## How it showed

Sound feeds of 1 µs and 12 ms gave no anchor, and no bounds on true time.

## Cause

[T5's fix](t5-one-wrong-feed-of-two.md) allowed an anchor's word only 10 ms, if the other was much narrower.

## Fix

It may be as wide as a feed can state, if its middle is within 20 ms of the other's. A liar's harm comes of moving the middle, and a sound server is seldom that far out.

One that is further out, within its error, still overlaps the fine feed. Their hull is right, so it is passed on as bounds on true time, marked as no news. Nobody steers by it, and the mine stays tight. After a blackout it leads back to mesh time, as a calendar would.

Steering to the fine feed was not built: if that one lied, it could move the mine anywhere within the other's error.

## Test

`Timekeeper.AFineFeedAndARoughOneAnchorTheMine`, `Timekeeper.AFeedTooRoughToAnchorStillBoundsTrueTimeBesideAFineOne`, `Timekeeper.AFeedThatIsFarOutWithinItsErrorBoundsTrueTimeBesideAFineOne`, `Restart.AFineFeedAndOneThatIsFarOutWithinItsErrorBringTheTimeBack`
