# V396: A stamp between two power cuts could not be traced

Found by an independent recorder of clients' requests (a model).

## How it showed

A device started, made a synchronized stamp and lost its power within one round of 20 s. With every disk at hand, `trace` said that there was not enough evidence.

## Cause

Trails are made only at multiples of 20 s, so none named that start.

## Fix

Until its first trail, a device keeps its newest links in the row of unsigned trails, which any stamp's write takes along. Only a later start signs them, and readers already use nothing of such trails but their links. A trail that this start signed would have been off its round, which the judges of counters and flags do not expect.

## Test

`tests/bugs/recorder/stamp_between_two_power_cuts_has_no_trace.py`.

## Cost

One more small row in the writes of a start's first 20 s. The trace is wider than usual, as it carries the neighbours' trails over up to 20 s.
