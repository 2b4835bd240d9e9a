# T441: A counter steps just before a blackout

Found by an independent tester of suspected faults (a model), after [V80](../verdicts/v80-step-just-before-a-blackout.md) had been closed.

## How it showed

A counter lost 100 ms, its device stamped, and the power failed at once. The stamp kept a proven UTC that was 100 ms early.

## Why no device can tell

Take a counter that loses 100 ms, and an event just after. Then take a sound counter, an event 100 ms earlier, and a host that holds its frames back for 100 ms.
The device reads the same counter values in both, and its neighbours get the same frames at the same instants, whatever readings those carry. Only a frame *to* the device parts the two, and the power fails before one has been weighed.

So the stamp's time rests on its counter's rating alone, from the last frame that it heard. The neighbours' receipts still bound it from above, and that bound is right.

## Fix

In part. The inquiry cautions a stamp as `unwitnessed` if three things hold: its start is known to have ended with no warning, nothing of that start is over 5.5 s later, and no holder had it within 20 ms. Lost time adds to every holder's delay, so a prompt receipt rules it out. Before, a stamp could be 20 s out with no caution.

| option | outcome |
| --- | --- |
| Doubt for every stamp after the last trail | Built for V80, and undone: 85 of 538 sound stamps lost their order |
| A caution where the device's disk is lost, too | Not built. The archive cannot tell it from a device that still runs |
| The issuer finds that its receipts come from the future | Not built. It must save that before the power fails, and on a slow radio a receipt takes as long as a beacon |

The time and order are still given, and are still false. That, smaller steps, and devices that a fall destroys stay open.

## Cost

On a slow radio, most devices' last stamps before a blackout have the caution. A seal is not passed over for lacking it, as those of 0.5 cannot be told from newer ones.

## Test

`suspects/step_before_a_blackout_is_proven.py` now passes whether or not the neighbours notice first. Open: `inquiry/step_before_a_fall_is_proven.py`, which is simulated, and so does not race.

Dating by a receipt's own interval at first gave a sound archive of 0.1 this caution, as its receipts never tell an age. `inquiry_old_version` showed that. They are now passed over, so stamps of 0.1 do not get it.

**Since then.** The conditions on the start's end and on 20 ms [have since gone](../../archive/one-verdict-for-every-reader.md), and that case passes.
