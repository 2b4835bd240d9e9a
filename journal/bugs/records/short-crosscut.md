# A short cross-cut put no survey in doubt

Found by an independent tester of the core (a model).

## How it showed

In a surveyed tunnel, a new link joined devices 5 and 14. A stamp stayed clear, and a fall on 17 devices took it.

## Cause

A link that the survey lacked was excused if it spanned three surveyed hops or fewer, as links at the edge of range come and go. Three hops are up to twelve devices.

## Fix

It must also be at most two devices longer than the device's longest surveyed link, in the same measure that proves a far copy.

Asking that the two ends share neighbours was not tried: in a crowd each device picks six partners, so two sound neighbours may share none. A cross-cut within those two devices of the usual range cannot be told from a good day for the radio.

## Test

`tests/bugs/records/short_crosscut_is_not_doubted.py`, and `Crosscut`.

## Cost

A freak link along a plain tunnel now puts the survey in doubt too, until the next survey has it.
