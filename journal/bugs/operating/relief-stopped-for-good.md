# A gateway was never relieved again

Found by an independent tester of the archive (a model).

## How it showed

`collect --keep-days` failed each night after a mending, or when the surface kept fewer days than the gateway. The mirror took such records in again instead.

## Cause

A retired entry was taken for a lost one, on both sides.

## Fix

A gateway's retired places count as held. The surface remembers its shelf, and reads back from there. If the shelf is away, it takes the records again.

## Test

`tests/bugs/archive/mended_gateway_is_never_relieved_again.py`, `tests/bugs/archive/retiring_stops_the_gateways_relief.py`, `tests/bugs/public/relief_brings_back_what_was_retired.py`.

## Cost

None.
