# The examples dated waiting input late

Listed in the known issues of 0.5.

## How it showed

The miniSEED example dated its first record about 0.1 s late, with full marks for quality.

## Cause

Samples came while Python was starting, and were dated when they were read. The gas monitor did the same.

## Fix

Both count the bytes that are waiting when they begin to listen. Records that begin there are marked questionable, and such readings are labelled as stamped after their arrival. Dating them back by the sample rate would be a guess, as a source may send in blocks.

## Test

`tests/client/test_feeds.py` and `host/examples_under_faults.py`.

## Cost

Input from a file has no proven time at all.
