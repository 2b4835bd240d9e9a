# Shared evidence exhausted a gateway's memory

Found by an independent tester of the guards against strangers (a model).

## How it showed

Each message of 16 kB grew to 13 MB.

## Cause

Evidence was copied for each block that an entry named.

## Fix

A request yields no more entries once their evidence passes eight messages' worth.

## Test

`tests/bugs/guards/shared_evidence_exhausts_a_gateways_memory.py`.

## Cost

None.
