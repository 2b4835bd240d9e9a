# S62: A jam that moves takes the time

Found by an independent tester of the time (a model), in the fix of S3, before it was released.

## How it showed

Channels 0 to 12 were jammed for a while, and later only 12 to 15. Nine devices then had no time for as long as that lasted.

## Cause

A channel's marks had a cap, and never faded. Those in use reached the cap and tied with those that had been left, so nothing was swapped.

## Fix

The channel that was last found jammed has the most marks, and the others age. All marks halve every 1,024 turns, and a channel that has none left is used again.

## Cost

A channel that is still bad is tried once more every ten minutes or so, which loses five to ten beacons.

## Test

`Shunning.LeavesAJam*`, `Shunning.TakesEveryChannelBackInTheEnd` and `tests/bugs/radio/jam_moves_to_the_last_channels.toml`
