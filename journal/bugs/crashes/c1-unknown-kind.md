# C1: One frame kills any daemon

Found by a reviewer of the code (a model).

## How it showed

Five bytes, with no key, made each daemon exit with an index out of range.

## Cause

A piece names its kind in three bits, and there are seven kinds. The answer took the kind over, and the daemon counts frames by kind.

## Fix

`decode_frame` takes an unknown kind for a malformed frame, so no later code sees one. A sketch answered such pieces, for the sake of later versions, but those have another version number anyway.

## Test

`HostileAir.APieceOfAnUnknownKindIsIgnored`
