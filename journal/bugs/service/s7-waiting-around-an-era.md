# S7: A device waits for a day, or for good, around a new era

Found by a reviewer of timekeeping (a model).

## How it showed

A counter stepped a day just before an era, and its device and a neighbour waited a day. And one liar that warned of an earlier era kept an empty disk waiting for good.

## Cause

The last era's time was read off a counter that nobody had checked. And one neighbour's warning is believed, as it may be the last that knows.

## Fix

The first is fixed: no time was given more than 58 s after the last check, so the ceiling stops there.

The second is partly fixed. In a mine's first new era, two neighbours that saw the time carry on outvote a warning. They say so for 15 minutes.

Otherwise two promises conflict. A device with an empty disk sees the same frames beside a liar as beside the last survivor of a part that ran ahead. To believe it denies the time, and to doubt it turns time back. It takes the safe side.

| idea | why not |
| --- | --- |
| Ask for two warnings | Time runs backward where one neighbour is left |
| Vouch for all earlier eras, for good | A part that is still in an old era gains up to 83 s a day on this one. After a blackout nobody can vouch at all |
| Ask for the device's own signed records | The neighbour that knows need not hold any, and the device may have stamped nothing |

## Test

`tests/bugs/time/step_before_an_era.toml`, `tests/bugs/time/liar_warns_of_an_era.toml`; open: `tests/bugs/time/liar_warns_after_a_blackout.toml`
