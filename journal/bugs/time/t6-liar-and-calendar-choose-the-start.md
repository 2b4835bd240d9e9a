# T6: A liar and a wrong calendar choose the start

Found by a reviewer of timekeeping (a model).

## How it showed

Together they started 41 devices an hour ahead, or denied time after a blackout. With no calendars, a liar alone started the mine a year ahead.

## Cause

With five or six opinions only one was left out on each side, so two on one side made the allowed doubt an hour. A pair's partner gave the liar's time back as its own opinion.

## Fix

The doubt is the narrowest spread that leaves out any two of five. A pair's guess is nobody's opinion. A guessed time has no successor of an unknown parent.

Among four, two against two look the same whichever pair is sound, so no rule can be right both ways. It takes the earlier time: the roster's date bounds that error, and a new era cures it, while nothing cures a late start.
Refusing to start would let the same two deny the time for good. Among three they are the majority.

To see that nothing can know, take calendars at 0, 0, +1 h and +1 h. If true time is 0, the last two are the liar and the wrong calendar. If it is +1 h, the first two are. The liar need send nothing that a sound device would not, so the frames are the same.
No interval is wrong in either case, as mesh time is then simply that far from true time, and is not called UTC.

## Test

`tests/bugs/time/liar_and_calendar_at_the_start.toml`, `tests/bugs/time/liar_and_calendar_after_a_blackout.toml`, `tests/bugs/time/pair_chooses_the_start.toml`, `tests/bugs/time/four_outvote_no_two_faults.toml`; open: `Opinions.DISABLED_AmongFourALiarAndAWrongCalendarDoNotPutItBehind`
