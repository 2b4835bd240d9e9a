# A restore or a late mount under a running mirror left a hole

Found by an independent tester of cases from public bug reports (a model).

## How it showed

What came between a backup and its restoring was never fetched again, and every command exited 0.

## Cause

The mirror checked only at its start that the archive had just grown.

## Fix

A store counts each time that its folder loses its end. On that, on a mending, or on another folder at its path, the mirror saves nothing more and starts afresh from what is there.

It also notes beside its key where the archive's disk was mounted, as a gateway does, and relieves no gateway while that is away. With a key in a read-only folder it has no such note.

## Test

`tests/bugs/public/restore_under_a_running_mirror.py`, `tests/bugs/public/mirror_starts_before_its_disk.py`.

## Cost

None.
