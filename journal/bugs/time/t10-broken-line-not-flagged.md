# T10: A member whose line jumps is not flagged

Found by a reviewer of timekeeping (a model).

## How it showed

A member's line jumped by a second. It was replaced, but never flagged.

## Cause

Nothing compared a line with the last.

## Fix

A line that does not join the last, or breaks its notice, flags its member.

Two sweep seeds were listed with this. In 806128 the broken clock never completes an exchange on the sleeping radio, so it is silence, which is only tolerated. In 9900186 the flag that stands is on a device that was revoked while its clock was still broken, which is right.

`just-before-a-flag.toml` on that radio is a second such case. A sleeper listens for a fraction of a millisecond, and a clock that is 1,500 ppm out misses by more than that in one round. No neighbour holds a statement of it that cannot be true, so a flag would accuse a silence, and a dead battery looks the same.
Listening for it would keep every neighbour of every dead device awake.

## Test

`tests/bugs/time/broken_line_is_flagged.toml`; open: `tests/bugs/time/wild_clock_is_flagged.py`
