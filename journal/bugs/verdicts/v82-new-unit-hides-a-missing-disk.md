# V82: A new unit hid that the old one's disk was missing

Found by an independent tester of the operator's tools (a model).

## How it showed

A device that seldom stamped was cut off, stamped and was destroyed. With its replacement's disk collected, the audit named nothing.

## Cause

A start with no copied stamp was never reported, and the length of a start was taken from its own logs alone.

## Fix

Neighbours' trails say which starts ran, and up to what reading. One that they heard three minutes past the last that its disk has of it is `uncovered`, with stamps or without.
Cost: so is a start without stamps whose journal has been erased.

## Test

`test_nor_does_it_where_no_stamp_of_that_start_was_copied` in `tests/inquiry/test_coverage.py`.
