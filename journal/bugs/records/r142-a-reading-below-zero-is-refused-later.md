# R142: A reading below zero is refused once the counter has passed zero

An independent tester of the core (a model) read it in the code.

## How it showed

A counter stepped below zero, and a client captured an event there. By the time that it asked for the stamp the counter was positive again, and the event was refused as a reading that it had never had.

## Cause

A negative reading was allowed only while the counter was negative. Any at all was then allowed, however far back.

## Fix

The device remembers how low its counter can have been, and takes any reading from there on.

## Test

`Issue.TakesAReadingBelowZeroOnlyIfTheCounterHasBeenThere`, in `src/device/log`.
