# T2: Three unseen steps outvote the rest

Found by a reviewer of timekeeping (a model).

## How it showed

Three cut-off devices had counter steps of 5 s in turn. They answered 4.9 s from the rest, and went back 5 s at the heal.

## Cause

A device that had dropped its measurements still stated its recall as bounds on mesh time, carried by a counter that nobody had watched. Three such members agreed.

## Fix

`DurableState::recalled` gives those bounds only where a battery's calendar watched the counter, widened by two of its ticks. The cost: with no calendars, a part that was deaf for a minute has no mine-wide interval until it meets a quorum or two devices that have one.

## Test

`tests/bugs/time/unseen_steps_in_turn.toml`, `tests/bugs/time/unseen_steps_within_a_tick.toml`
