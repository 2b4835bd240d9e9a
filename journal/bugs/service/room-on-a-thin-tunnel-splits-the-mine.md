# A room on a thin tunnel splits the mine

Found by an independent tester of the air (a model).

## How it showed

A tunnel with four rooms of 24 devices stayed in several groups for good, on idle air.

## Cause

A group enters a room through two doors, and somebody inside must have both as partners. Partners are chosen by number, and the search for a second added four more as blindly. It never began if two neighbours led different groups.

## Fix

Leaders are counted by group. A device with a lone leader tries two others at a time, and keeps only one that is in the leader's group. It begins with the leader's own partners, the furthest from it in number first, as those were not chosen for their numbers. Each search tries others. The searches come ever more seldom, and at most four seconds are kept, so a liar that poses as a leader costs little.

| tried | seeds that join |
| --- | --- |
| unchanged | 0 of 5 |
| always choose the doors | 5 of 5, but `dense-level` falls to 6% synchronized |
| choose everybody during a search | 4 of 5 |
| try those that the leader names | 4 of 6 |
| **and those that it echoes** | 8 of 8 |

Naming was expected to be enough. But a beacon that invites has no room for names, and a leader at a front keeps inviting.

Other changes to the air then split seed 1 again. The junction's device had tried the right door at 26 s, before that had joined the leader, and went on to 16 others. Where a leader hears only one or two that are not yet partners, three searches in four now try those again. Four seeds of four joined, in 107 to 161 s.

## Test

`air/group_passes_rooms_on_a_thin_tunnel.toml`
