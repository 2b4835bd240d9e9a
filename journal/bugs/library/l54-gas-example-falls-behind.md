# L54: The gas example falls behind for good

Found by an independent tester of the clients (a model).

## How it showed

With stamps that took 0.8 s and ten readings a second, it fell over two minutes behind, and from then on every stamp had no time.

## Cause

It asked for one stamp at a time. It also gave up a reading's capture on any refusal, as for a full disk.

## Fix

It stamps all that has arrived in one batch, and gives up a capture only once the daemon has restarted.

The same tester saw `miniseed.py` die on a blank line, and drop that block. It passes over such lines.

## Test

`tests/bugs/host/examples_under_faults.py`

## Cost

The example is longer.
