# V26: `trace` contradicted a mended device

Found by an independent tester of the inquiry (a model).

## How it showed

With the feeds down, 10 of 10 sound stamps were CONTRADICTED.

## Cause

It carried a round from before the jump by the issuer's counter.

## Fix

Rounds over 60 s away count only in [an unbroken stretch](../../archive/decision-unbroken-counters.md).

## Test

`tests/inquiry/test_counters.py`: `test_a_trace_does_not_reach_back_across_a_jump`.
