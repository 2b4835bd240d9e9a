# S100: A busy mine is slow after a blackout, and refuses stamps

Found by `scenarios/working-blackout.toml`, seed 701.

## How it showed

The mine was tight 237 s after the power came back, and 312 stamps were not issued. No interval was wrong.

## Cause

These come from that run's answers and stamps. The whole mine takes over 90 minutes of CPU, so it was not run again.

**The stamps.** Of those, 267 were asked of the two busiest devices, which make about eleven and five a second. Their copies stalled for up to 20 s while rival groups merged, and a device refuses requests once its entries wait that long.
A mine of 114 devices shows it on 3 seeds of 8, 10 to 30 s after the power returns. A listing of the busiest device's frames showed that the air is full. While groups form it sends about 60 frames a second. Some two in three follow one that was not answered, and 40% one that found the channel busy.

**The time.** The group on the feeds, at the portal, had three quarters of the mine after 66 s. Then the portal's gateway got no news of it for over 20 s, and the way east stalled too. It was replaced, and its successor was replaced 30 s later.
That time the far devices were left with no news, and founded 100 groups. The third datum took 100 s to cross the mine and get its lease.

The first guess was that uploads drown the portal. But smaller mines keep their datum, even with one gateway at the portal and far more stamps than it can take:

| devices | stamps a second | gateways | seeds | slowest to be tight |
| --- | --- | --- | --- | --- |
| 114 | 20 or 25 | 1 | 11 | 113 s |
| 244 | 35 | 1 | 4 | under 90 s |
| 247 | 12 | 3 | 12 | under 90 s |
| 715 | 35 | 7 | 1 | 88 s |
| 715 | none | 7 | 9 | 103 s |

On a tenth seed of that last mine, the power failed before it had first been anchored. It came back 90 ms wide, and was still at 37 ms after 190 s. Its datum was not lost, so that is another cause, probably the want of a narrow tie to the feeds.

## Fix

Open. One cure was built: a device refuses nothing in its first minute, short of its 16,384 places. Two seeds went from 7 and 133 refusals to none, but the slowest stamp from 18.9 s to 20.3, which is in doubt.
It was undone. That minute is when clients with a backlog flood a device, and it would have no way to push back, on air that the founding needs. Giving stamps more of that air would slow the time, which is late already.

The case shows the stamps. Only the whole mine shows the slow return.

## Test

Open: `tests/bugs/time/busy_after_a_blackout.py`

The case has passed since devices [come back in their old places](../../time/the-edge-of-the-tick.md), as one group is founded and few slots move. The whole mine was not run again.
