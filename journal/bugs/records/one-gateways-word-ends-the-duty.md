# One gateway's word ended the holders' duty, hid exposure and made a stamp clear

Found by an independent reader of the journal and the manual (a model).

## How it showed

A fall took an alarm that was 660 s old. `mine` said Healthy while `status` said exposed. `get` said clear with a dead far holder.

## Cause

Four places used one archive's word where the rule wants two: `clear_before`, an heir's debts, health, and the choice of far holders to ask.

## Fix

All go by `Safety`. Only a mine of at most 20 fixed devices does not report what one archive has, and there `clear` is null.

## Test

`tests/bugs/suspects/one_gateways_word_ends_the_holders_duty.py` and `tests/bugs/suspects/lone_gateway_hides_exposure.py` and `tests/bugs/suspects/clear_with_a_dead_far_holder.py`.

`records/lying_gateway_makes_nothing_clear.toml` simulates a gateway that keeps nothing.

## Cost

With one gateway, far holders are now checked, and heirs make far copies.
