# S101: Members that are lost in a hand-over leave a slow margin

Found by the sweep's draw of Linux hosts, seed 35000967, the one failure in 1,000.

## How it showed

A fifth of the hosts rebooted just as a young datum took over. The mine-wide interval went to 15 ms, and was over 1.2 ms for 123 s. No interval was wrong.

## Cause

It is not [a slew](bug-s70-hand-overs-in-a-slew.md), whose fix leaves it as it was. The successor has to allow for pledges to a group whose lines have stopped. Why those are wider in a hand-over was not traced.
As in [S46](bug-s46-slow-narrowing-at-default-ratings.md), such a margin closes by only 0.1 to 0.2 ms a second at a rating of 200 ppm.

| in that mine | widest | seconds over 1 ms |
| --- | --- | --- |
| two members of a settled datum reboot, 12 seeds | 7 ms | 42 to 67 |
| one does, and 25 s later three hosts in ten, 11 seeds | 22 ms | 38 to 174 |

## Fix

Open, and no cure was built.

## Test

Open: `tests/bugs/time/loss_in_a_hand_over.py`
