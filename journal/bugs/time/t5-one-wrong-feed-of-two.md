# T5: One wrong feed of two steers the mine

Found by a reviewer of timekeeping (a model).

## How it showed

With two live feeds, one wrong one gave ±20 ms and 300 ppm for good, a start an hour ahead, or no time after a blackout.

## Cause

The second-best rule takes the hull of two sources. That is right as a bound, but lines and starts steered to its middle.

## Fix

True time is news only from sources that agree: they overlap, and neither is far wider. A first sketch had only that ratio, so a pulse of 1 µs and a server of 2 ms could not anchor together. An anchor's own word may therefore be wider, if its middle is within 20 ms: see [T34](t34-rough-feed-never-anchors.md). The price is that a lying anchor beside one sound feed can move and widen the mine by that much, as a rough feed does.

## Test

`tests/bugs/time/wrong_feed_of_two.toml`, `tests/bugs/time/wrong_feed_at_the_start.toml`, `tests/bugs/time/wrong_feed_after_a_blackout.toml`, `tests/bugs/time/liar_seconds_a_lone_feed.toml`, and `Timekeeper.AFineFeedAndARoughOneAnchorTheMine` for the other side.
