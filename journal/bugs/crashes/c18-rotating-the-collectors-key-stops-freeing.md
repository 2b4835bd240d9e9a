# C18: rotating the collector's key stopped all freeing

Found by an independent tester of the operator's tools (a model).

A gateway with `collector_key` read that key once, at its start, and never its successor. Once the old key was retired its word counted for nothing, so
devices erased nothing, filled their disks and refused stamps. `collect --key` read only the old key too.

Both now take whichever of the key and its successor the roster holds live, and the gateway does so again at each change of the roster, as part of the fix of C14.
`tests/bugs/host/collectors_key_is_rotated.py` shows the gateway's side. It costs one read of a small file for each update.
