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

The last also flags it on 28 further seeds. In `gateway-tunnel.toml` at a stamp a second, seeds 71 to 73, the median current goes from 0.76, 0.78 and 0.80 mA to 0.80 on each. That was left as a patch, for its current.

## Only where there is a sign

Fixed in 0.8, at no cost in calm: the wide search is kept for a neighbour whose uptime has leapt, or run faster than two sound crystals differ. It ends once that is seen to run soundly.

| change, each on top of the last | seeds | unflagged | slowest first flag |
| --- | --- | --- | --- |
| follow and seek such a neighbour up to 5,000 ppm, from its fifth silent round | 17 | 1 | 61 s |
| and seek any neighbour widely in rounds five to seven, as the patch did | 20 | 0 | 51 s |
| without that. A wild one is sought from its second round, and its rate is kept across a silence | 50 | 0 | 59 s |
| and a device whose own counter has leapt takes every new neighbour to be wild | 22 | 0 | 27 s |

We expected the patch's blind search to be what mattered. It hardly helped: a leap scrambles the hopping, so no window is wide enough, and the two must meet afresh. The time went in the second meeting. Each sighting after a silence was taken for a restart, so the rate was never learnt. And the broken device had forgotten all its neighbours, so nothing told it to look widely.

The patch was said to have failed another test, but no note names it, and it was not sought. The patch also let queued beacons, which are late at random, set a rate of 2,000 ppm. Only exact ones may now. A clock that is over 5,000 ppm out may still read as silent.

## Test

`tests/bugs/time/broken_line_is_flagged.toml`, `tests/bugs/time/wild_clock_is_flagged.py` and `Rhythm.AWildUptime*`
