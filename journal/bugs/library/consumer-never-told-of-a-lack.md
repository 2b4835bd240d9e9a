# A consumer was never told of what its mirror had missed

Found by an independent tester of the operator's tools (a model), in a fix of this release.

## How it showed

It got later events, was restarted from its cursor, and exited 0 without the event or a warning.

## Cause

A cursor past the lack was taken to mean that its holder had been told. But a follower read the list of sources only every 10 s, and told of each gateway once.

## Fix

It reads the list whenever that has changed, before it gives any cursor, and tells of each lack. The mirror takes nothing between counting and listing.

## Test

`tests/bugs/archive/consumer_is_never_told_of_a_lack.py`.
