# L7: the examples called unanchored time UTC

Found by an independent tester of the clients (a model). A mine an hour fast printed bounds that ended in Z.

## Cause

`format_utc` takes a number, and cannot know where it came from.

## Fix

The examples keep the Z only for an anchored answer, and otherwise say "(not UTC)".

## Test

`LibraryTest.test_examples`, which had demanded the Z. `test_with_an_anchor_the_time_is_passed_on_as_utc` checks that an anchored mine keeps it.

## Cost

None.
