# A forged bundle passed the guide's own check

Found by an independent reviewer of the manual (a model). A verifier of one line printed VERIFIED.

## Cause

The guide and the cover ran the program inside the bundle.

## Fix

Both now give only a check with the outsider's own copy, key and root. The case had to be told where that copy is, and now also requires that both checks pass an honest bundle. The cover is part of the format, so bundles are of version 5. `audit` knows the fixed text of version 4 by its digest.

## Test

`tests/bugs/suspects/forged_bundle_passes_the_guide.py`.
