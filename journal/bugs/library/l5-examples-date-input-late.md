# L5: the examples dated input when they got round to it

Found by an independent tester of the clients (a model). After a stall, miniSEED records and gas readings were up to 7 s late, and tight.

## Cause

One thread read, captured and waited for the daemon.

## Fix

A thread of its own reads and captures. A record that the device cannot date is marked questionable. A reading whose capture a restart has ended is
labelled as stamped after its arrival.

## Test

`tests/bugs/host/examples_under_faults.py`.

## Cost

Longer examples.
