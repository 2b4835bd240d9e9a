# V22: A jump and a restart voided two starts

Found by an independent tester of the inquiry (a model).

## How it showed

After a jump of 40 s and a restart, all 57 stamps of both starts were `overlap`.

## Cause

An answer from just after the jump was taken to show how long the first start ran.

## Fix

Only an answer in [an unbroken stretch](../../archive/decision-unbroken-counters.md) shows that, and not one in a stretch of under a minute that follows a break. A
start's first stretch always counts, so that a brief second unit is still found.

## Test

`tests/inquiry/test_counters.py`: `test_a_jump_and_a_restart_void_no_other_stamp`.
