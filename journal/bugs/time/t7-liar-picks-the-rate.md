# T7: A liar picks the mine's rate

Found by a reviewer of timekeeping (a model).

## How it showed

The rate moved by 17 to 80 ppm for good, where 1 is allowed.

## Cause

Of two opinions the faster was taken. And a first group with a made-up parent escaped the voters, who correct only a first generation.

## Fix

Of two rates a device takes its own if that lies between them, and otherwise they must agree to 2 ppm. A made-up parent is refused for a guessed time. A device that keeps mesh time does not take the rate of a group that guessed. Sweep seed 9901789 passes.

## Test

`tests/bugs/time/liar_seconds_a_survivor.toml`, `tests/bugs/time/liar_picks_the_first_rate.toml`
