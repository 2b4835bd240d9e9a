# L63: A retry that differs from its first try is left in doubt

Found by an independent tester of the fixes (a model). It came with the fixes of L53 and L61, and is partly open.

## How it showed

`stamp --out-dir --retry-key K --at $(meshtime capture)` was run again after its records were lost. It exited 1, in doubt. So did a retry with another name or label. Version 0.3 gave the first stamp.

## Fix

The plain key did not say for which name it was used, so a new capture looked like a second alarm. The stamp signs the name too (L53), and a retry under that name finds it whatever its `--at`.

## Why the rest is open

A retry under another name is, byte for byte, the command of a second alarm with the same text under the batch's key, on the same device and folder. One must get the first stamp, and the other must not. No rule can serve both,
so it is in doubt, and the error names the stamp. The same holds for another label (L61).

## Test

`tests/bugs/host/renamed_file_stamps_twice.py` has the new capture. `tests/bugs/host/retry_under_a_new_name.py` is expected to fail.
