# A scratch mirror with the mine's key emptied a gateway

Found by a reader of the manual (a model), and left open by the fix for other keys.

## How it showed

`mirror --relieve` into a folder that was then deleted had the gateway give up records which the mine's own mirror had yet to take.

## Cause

A gateway knew mirrors by their keys alone.

## Fix

Each question names a digest of the mirror's host and path, and the gateway waits for any earlier one. A random name in the archive was turned down: one that is lost and begun again would wait for itself.

## Test

`tests/bugs/archive/scratch_mirror_with_the_mines_key.py`.

## Cost

A mirror that moves to another path makes gateways keep records 30 days longer, for 90 days. A scratch mirror that is the very first still relieves.
