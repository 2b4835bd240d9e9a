# S469: Two reboots on late links leave seconds

Found by an independent tester of timekeeping (a model).

## How it showed

Four minutes after the links were sound, intervals were 1.1 s.

## Cause

The rebooted voters bounded what they forgot by their neighbours' holdover, to which each check had added a link's width.

## Fix

Voters that kept running vouch for the leases that have ended. [The design](../../time/margins-that-outlast-their-cause.md) has the options and the cost.

The case still failed now and then. The same steps on five simulated timekeepers showed three more causes.

| cause | fix | seeds still wide after 240 s |
| --- | --- | --- |
| | | 4 of 240 |
| When a link narrows, its estimator drops its rate, and is wild for some seconds. Members that stated a line just then moved the mine's rate for good: by over 30 ppm in 39 seeds, and by 190 in one. Margins then hardly close | A member whose rate is not known to 10 ppm is taken to keep pace. No such rate starts a group, or enters the ensemble | 4 of 240, but none for over 255 s |
| A voter that was told to stop had missed two rounds of votes, yet its next start allowed for a lease from the instant of its reboot | It saves the end of its pledges while it hands over | 1 of 600 |
| The mine's first lease still had a margin when the links went late, and voters vouched only from an exact one | They vouch from any lease, widened by its margin | 0 of 600. The worst takes 155 s |

A crash, unlike a stop, still leaves a whole lease to allow for, which takes up to about 260 s. If all but one voter reboot, nobody can vouch, and the margin closes at its usual rate. That is open as S964.

## Cost

One more write for each vote of a device that is handing over.

## Test

`time/late_links_leave_seconds_for_hours.py`, `Tallies.AMarginIsWaived*`, `Restart.TwoRebootsInASpellOfLateFrames*`
