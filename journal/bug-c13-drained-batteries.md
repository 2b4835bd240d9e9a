# C13: A liar drains its neighbours' batteries

Found by a reviewer of the code (a model).

## How it showed

The `drain` liar cost its neighbours up to 5.3 times their current.

## Cause

A sleeper gives each neighbour up to a fifth of its time.

## Fix

Open, and not tried. On 16 channels a flood costs 2.6 times the current, and calls in false names under twice. A smaller ration would also slow the relays beside a gateway, whose load the radio cannot tell from a flood.

## Test

Open: `tests/bugs/radio/liar_drains_a_battery.py`
