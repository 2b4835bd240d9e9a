# T441: A counter steps just before a blackout

Found by an independent tester of suspected faults (a model), after [V80](../verdicts/v80-step-just-before-a-blackout.md) had been closed.

## How it showed

A counter lost 100 ms, its device stamped, and the power failed at once. The stamp kept a proven UTC that was 100 ms early.

## Why no device can tell

Take a counter that loses 100 ms, and an event just after. Then take a sound counter, an event 100 ms earlier, and a host that holds its frames back for 100 ms.
The device reads the same counter values in both, and its neighbours get the same frames at the same instants, whatever readings those carry. Only a frame *to* the device parts the two, and the power fails before one has been weighed.

So the stamp's time rests on its counter's rating alone, from the last frame that it heard. The neighbours' receipts still bound it from above, and that bound is right.

## What is left to do

The inquiry could mark each stamp that no later frame bears out. That is every stamp of the last second or two before an accident, nearly all of them sound, so the mark must not withhold their order. It was not built.

## Test

Open: `suspects/step_before_a_blackout_is_proven.py`
