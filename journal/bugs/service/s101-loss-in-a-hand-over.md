# S101: Members that are lost in a hand-over leave a slow margin

Found by the sweep's draw of Linux hosts, seed 35000967, the one failure in 1,000.

## How it showed

A fifth of the hosts rebooted just as a young datum took over. The mine-wide interval went to 15 ms, and was over 1.2 ms for 123 s. No interval was wrong.

## Cause

It is not [a slew](s70-hand-overs-in-a-slew.md), whose fix leaves it as it was. The successor has to allow for pledges to a group whose lines have stopped.
A listing of every pledge showed why those are wide. The member that was lost is back within the hand-over, and pledges on links that are 5 s old: 18 to 21 ms, where the others' are 3 to 8 ms.
Five voters of fifteen then reboot, and can bound what they forgot only by the present lease. A quorum is ten, so it needs one of those six, and takes its margin.
As in [S46](s46-slow-narrowing-at-default-ratings.md), such a margin closes by only 0.1 to 0.2 ms a second at a rating of 200 ppm.

| in that mine | widest | seconds over 1 ms |
| --- | --- | --- |
| two members of a settled datum reboot, 12 seeds | 7 ms | 42 to 67 |
| one does, and 25 s later three hosts in ten, 11 seeds | 22 ms | 38 to 174 |

## Fix

Mesh time may move at 475 ppm of true time. A voter counted on only 275 ppm of its own counter, in case that was at the far end of its rating. If it was at the near end, the margin closed at 75 ppm, and a quorum waits for its slowest.
It now counts on as much more as the members' counters and true time prove of its rate, less the shocks and wander of the whole span. No format changes, and nothing is slower.

| the case's 40 seeds | seconds over 1 ms, summed | worst | widest |
| --- | --- | --- | --- |
| before | 2,455 | over 120, at the run's end | 14 ms |
| after | 1,345 | 71 | 14 ms |

With no feed, a voter gains only up to the members' rates. Killing all daemons at once, and the rough radio below, were not measured again.

### What failed

Two earlier cures narrowed the pledges, and were undone. These are the seconds over 1 ms, summed over 20 seeds, and the seeds with over 120. The second set is of the same seeds, after changes to the radio had shifted their draws.

| cure | first set | second set |
| --- | --- | --- |
| none | 1,636 s, 3 seeds | 1,721 s, 2 seeds |
| A voter that started under 20 rounds ago waits, while the lease outlasts the next round | 1,426 s, 2 seeds | 1,714 s, 2 seeds, with no wait while a member ails |
| Under 35 rounds | 1,429 s, 2 seeds | |
| The first, and every voter waits up to 5 s for a young group's last line | 1,378 s, 1 seed, of 171 s | |

Each mends the seeds that it was made for, and others take their place. What is slow is the closing, which was wrongly put down to the limit of 500 ppm.

Sweep seed 36000939 is of the same kind: hand-overs in a fast slew, on one channel, left 40 ms, and it closed by 0.1 ms a second. Ten other seeds of its scenario were never over 5 ms after their first 100 s.

## Test

`tests/bugs/time/loss_in_a_hand_over.py`, `Margin.ClosesAsFast*`, and for safety `Margin.JoinsAnyTwoGroupsOnExtremeClocks`
