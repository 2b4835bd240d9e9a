# T10: A member whose line jumps is not flagged

Found by a reviewer of timekeeping (a model).

## How it showed

A member's line jumped by a second. It was replaced, but never flagged.

## Cause

Nothing compared a line with the last.

## Fix

A line that does not join the last, or breaks its notice, flags its member.

Two sweep seeds were listed with this. In 9900186 the flag that stands is on a device that was revoked while its clock was still broken, which is right.

## A wild clock on a sleeping radio

In 806128 a clock runs 1,526 ppm fast, and completes no exchange. This was long held to be incurable, as silence looks like a dead battery. That was wrong: sleepers already search for a silent neighbour, but only within 1,000 ppm, and follow its rate only up to 400 and 1,200.

These are seeds 1 to 12 of that mine. The current is the mean of their medians, which redrawn seeds alone move by about 3%.

| change | unflagged | mA |
| --- | --- | --- |
| none | 10 | 1.57 |
| follow rounds up to 2,000 ppm | 8 | 1.55 |
| follow uptime so too | 3 | 1.51 |
| only search within 2,000 ppm | 2 | 1.63 |
| all three | 0 | 1.67 |
| all three, and every window that wide from the first miss | 0 | 1.78 |
| all three, but the wide search only in the fifth to seventh round | 0 | 1.62 |

The last also flags it on 28 further seeds. In `gateway-tunnel.toml` at a stamp a second, seeds 71 to 73, the median current goes from 0.76, 0.78 and 0.80 mA to 0.80 on each. A clock that is over 2,000 ppm out should still read as silent, and was not tried. It is not in use, as batteries have no current to spare, and the silence misleads nobody: see `experiments/air/seek-wild-clocks.patch`.

## Test

`tests/bugs/time/broken_line_is_flagged.toml`; open: `tests/bugs/time/wild_clock_is_flagged.py`
