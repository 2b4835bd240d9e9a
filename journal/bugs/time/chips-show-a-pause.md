# Chips show a pause, and are not heeded

Found by an independent tester of suspected faults (a model).

## How it showed

All guests were paused for 10 s. Stamps 25 s apart were proven at most 15 s apart, though each chip had run on.

## Cause

A calendar that left the counter only voided what was saved.

## Fix

A chip that leaps forward, away from the host's clock, is a fault of the counter. The device drops its bounds, and what it carries holds both clocks.

This is a part of [T56](t56-counter-stands-still.md). Still open: the seconds until the chip is next read, pauses of under a second, a host whose clock is put right before that, and hosts with no chip. [Feeds](feeds-show-a-pause.md) and [rated chips](pause-between-two-starts.md) have their own entries. With no chip, feed or running neighbour, the device is in the very state that it was in before the pause, so no rule can tell.

## Cost

A chip that is set forward by hand costs its device about 20 s of time. If all are, a mine with no feed is as wide as the step until that has closed.

## Test

`suspects/chips_show_a_pause_of_all_guests.py`
