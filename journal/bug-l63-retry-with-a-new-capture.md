# L63: A retry that captures again is left in doubt

Found by an independent tester of the fixes (a model). It came with the fix of L53, and is open.

## How it showed

`stamp --out-dir --retry-key K --at $(meshtime capture)` was run again after its records were lost. It exited 1, in doubt. Version 0.3 gave the first stamp.

## Why it is open

The plain key does not say for which name it was used. So this is the same command, on the same folder, as a second alarm with its own moment while the first still waits for its copies. The same tester showed that one
taking the first alarm's time, with exit 0. A doubt that names the stamp, and that a retry with no `--at` settles, is the safe side. `--out` and the libraries give the first stamp. Another label is in doubt everywhere (L61), and so is another name beside the first record (L53).

To put the name in the key, as before L53, serves this retry, but stamps a renamed one twice. A note of each try in the folder would serve both, but leaves a file behind for each event that fails.

## Test

`tests/bugs/host/retry_with_a_new_capture.py`, which is expected to fail.
