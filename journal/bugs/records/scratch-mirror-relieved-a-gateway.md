# A scratch mirror, or a wrong date, made a gateway give its records up

Found by an independent tester of the manual's admissions (a model).

## How it showed

A laptop's `mirror --relieve` took 50 stamps that the mine's mirror had yet to read. Another tester (a model) closed a segment under a clock a year behind, and `--keep-days 30` retired it at once.

## Cause

Any one collector's word was enough, and one host's date gave a segment's age.

## Fix

A gateway waits up to 30 more days for every collector that began to mirror it earlier. Waiting for later ones too would let each laptop hold the relief up. A segment is old only by its last stamps too, and by the mirror's date as well as the gateway's.

A scratch mirror with the same key as the mine's [needed another fix](scratch-mirror-with-the-same-key.md).

## Test

`tests/bugs/suspects/scratch_mirror_empties_the_gateway.py`, `tests/bugs/public/gateway_clock_shortens_retention.py`.

## Cost

A gateway keeps 30 days more while an earlier mirror's key is unused and not revoked.
