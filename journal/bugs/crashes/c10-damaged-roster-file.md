# C10: a damaged roster file killed the daemon, and could not be replaced

Found by a reviewer of the daemon (a model). Copying over `roster` gave SIGBUS. With one bit flipped, `roster install` refused a sound copy.

## Cause

Files were mapped, and `install` had to read the old file first.

## Fix

`map_file` copies. `install`, and a running daemon's next save, move an unreadable roster to `roster.damaged`. 
A daemon keeps a second file, `roster.copy`, and starts from it if the first is damaged. A copy that cannot be brought up to date is removed.
 It is not used if `roster` is missing, or names another authority: somebody meant that.
A tester of the fixes (a model) showed that on a full disk the daemon itself left `roster` missing, so the copy also counts beside `roster.damaged`.

## Test

`tests/bugs/host/daemon_is_never_held_up.py`. `tests/bugs/host/start_on_a_damaged_roster.py`, `tests/bugs/host/damaged_roster_on_a_full_disk.py`.

## Cost

Processes on one host do not share a roster's memory. Each device's folder holds the roster twice.
