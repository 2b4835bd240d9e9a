# T443: A chip that steps in a blackout

Fixed: by default a chip may have stepped by a whole tick. Found by an independent tester of suspected faults (a model).

## How it showed

Emulated chips that stepped by 250 ms while off made intervals miss by over 100 ms.

## Cause

A blackout is timed by the edge of the tick, with 8 ms allowed for a step. A longer rated tick did not change that.

## Fix

A chip that steps by 250 ms in a blackout of 10 s reads, ever after, just as a steady one does after 10.25 s. So the answer must hold both, for any step that the rating allows. It now does. An operator who knows the step adds that to the rated tick, which 0.7 already took to mean so.

That needs no new field, and it makes the rosters of 0.7 safe too. A default of two seconds would have left those as they were. The price is that a tick of 1,008 ms allows for less than one of 1,000, which a merge of two rosters must know.

The rule was built once before, and not kept: `time/blackout_of_an_hour_stays_wide.py` was ±187 ms after eight minutes, and no real chip is known to step so far. But the rating allows it, and a default must be right for all that its rating allows.

## Cost

With no feed and no rated step, a blackout leaves over ±1 s, which takes hours to close. Group intervals are tight as before. Chips that are all set while off still cannot be told from a longer blackout.

## Test

`ChipCalendar.AChipMayStep*` and `suspects/coarse_trim_shifts_the_time.py`, whose step is now 900 ms.
