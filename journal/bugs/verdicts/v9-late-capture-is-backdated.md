# V9: An allowed late capture was backdated

Found by a reviewer of the inquiry (a model).

## How it showed

A stamp made 70 s after its capture, where the documents allow 120, was NOT VERIFIED.

## Cause

The audit allowed 60 s.

## Fix

It allows 160 s, which is 10 s more than the oldest capture to which a device gives a time. Such a stamp keeps the caution that it was witnessed late.

## Test

`tests/inquiry/tampering_test.cpp`: `AStampOfACaptureFromUnderTwoMinutesAgoIsNoFault`.
