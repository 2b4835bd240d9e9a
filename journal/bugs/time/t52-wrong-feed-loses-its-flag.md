# T52: The wrong feed of two loses its flag

Found by an independent tester of the fixes to timekeeping (a model).

## How it showed

One feed of two went 1 s wrong. It was cleared after 30 s, while still wrong. In a room of three it was never flagged.

## Cause

Claims were judged only against fresh bounds, and [two feeds that disagree](t5-one-wrong-feed-of-two.md) give none.

## Fix

They are judged against the bounds that the device still holds, while another feed bears those out. Without that second feed, two that had been wrong alike would stay flagged once mended.

Those bounds widen by the counter's rating, so a second is told for about five hours. After that, or in a device that has restarted, nothing can tell which of two is wrong.

## Test

`Timekeeper.AWrongFeedOfTwoStaysFlaggedUntilItIsMended`
