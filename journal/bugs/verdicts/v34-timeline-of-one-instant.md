# V34: A batch of one instant took the square of its size

Found by an independent tester under stress (a model).

## How it showed

`timeline` took 18 s for 16,384 events of one capture.

## Cause

Each row was compared with every row that it could not be ordered against.

## Fix

Stamps of one reading compare alike, so a run of them is compared once, in both verifiers. The rows are the same. A limit on the search would have been
simpler, but would have changed what old bundles say.

## Test

`src/inquiry/timeline_test.cpp`
