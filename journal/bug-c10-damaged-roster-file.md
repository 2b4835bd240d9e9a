# C10: a damaged roster file killed the daemon, and could not be replaced

Found by a reviewer of the daemon (a model). Copying over `roster` gave SIGBUS. With one bit flipped, `roster install` refused a sound copy.

## Cause

Files were mapped, and `install` had to read the old file first.

## Fix

`map_file` copies. `install`, and a running daemon's next save, move an unreadable roster to `roster.damaged`. A daemon that starts on a damaged
roster still exits: it has no other copy of version 1.

## Test

`tests/bugs/host/daemon_is_never_held_up.py`.

Partly open: the start on a damaged roster. `tests/bugs/host/start_on_a_damaged_roster.py` is expected to fail.

## Cost

Processes on one host do not share a roster's memory.
