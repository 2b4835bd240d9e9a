# S7: A device waits for a day, or for good, around a new era

Found by a reviewer of timekeeping (a model).

## How it showed

A counter stepped a day just before an era, and its device and a neighbour waited a day. And one liar that warned of an earlier era kept an empty disk waiting for good.

## Cause

The last era's time was read off a counter that nobody had checked. And one neighbour's warning is believed, as it may be the last that knows.

## Fix

The first is fixed: no time was given more than 58 s after the last check, so the ceiling stops there.

The second is open, and no cure was built. Asking for two warnings would let time run backward where one neighbour is left. Dismissing a warning where two neighbours saw the era carry on helps only in a first new era with no blackout. A cure needs signed evidence of the earlier time, such as the device's own records from its holders.

## Test

`tests/bugs/time/step_before_an_era.toml`; open: `tests/bugs/time/liar_warns_of_an_era.toml`
