# Three faults that nothing can see are assumptions, and a gap says when it rests on one

A record carries a seam, so that a gap across a blackout says when it rests on real-time clocks.

**Status:** Partly replaced: [chips](../hosts/chips-judged-together.md) and feeds now show most pauses, and the rest count as bugs.

A [liar's last words](../bugs/time/t4-last-words-of-a-liar.md), [calendars that are all set while off](../bugs/time/t50-calendars-set-while-off.md) and a [counter that stands still](../bugs/time/t56-counter-stands-still.md) each have two histories that no device can tell apart.
They are now in the table of assumptions. `meshtimed --check`, and each start, look for the settings that cause the last two. Those are warnings in the log and not in `status`: most hosts can be suspended and never are.

An inquiry still needs to know which of its gaps would be wrong if the calendars were.

| idea | why not |
| --- | --- |
| One bit in a line: this time came through calendars | It is either dropped at the next hand-over, or set for ever. Neither says whether a blackout lies *between* two stamps |
| Work it out from the starts in an archive | `compare` on two records has no archive, and a restart on counters looks the same there |
| Count the blackouts | A cut-off part that restarts and a later blackout of the whole mine would reach the same count |
| Put a name in the part of a line that records keep | A stamp in holdover has no lines |

So the group that takes the time up from calendars names a *seam* by its birth. Members state it, and devices take the second-highest, so one liar changes nothing. It is saved with the time, and is a part of the evidence by itself: 6 bytes,
and none in a mine that has had no such blackout. Two stamps with different seams have `calendars` as their basis, unless true time alone gives the same gap or they are tied to one group.

A device that has rebooted and has not yet seen a group cannot tell whether the mine ran on, so its stamps have a seam of their own.

Test: `Restart.TheSeamChangesExactlyWhenCalendarsCarryTheTime`, and `bug_battery_chip_is_second` on daemons.
