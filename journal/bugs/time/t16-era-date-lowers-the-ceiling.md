# T16: An era signed on a slow clock turns time back

Found by an independent tester of timekeeping (a model).

## How it showed

Seven devices with good disks went back by 16 to 51 s.

## Cause

The signer's date was taken for a bound on when the device last ran.

## Fix

That branch is gone. An independent tester of these fixes (a model) then saw an era start 554 s ahead of feeds that had never stopped. So the saved tie and live feeds lower the ceiling, as they are the device's own proof.

The cost: with the feeds down, an era that is begun within ten minutes of a blackout starts up to 11 minutes ahead of true time. The first case moved by +544 s. [Saving every half minute](../../time/saving-every-half-minute.md) later removed both that cost and the rule of the tie.

## Test

`DurableState.TheDateOfAnEraLowersNoCeiling`, `tests/bugs/time/new_era_beside_live_feeds.toml`
