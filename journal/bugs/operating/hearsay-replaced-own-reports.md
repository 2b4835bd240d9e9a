# One gateway had a sound device flagged in others' names

Found by an independent tester of the guards (a model).

## How it showed

A sound gateway showed three of its own devices as accusing a fourth, and gave it no GO.

## Cause

The newer report won, even if it was only hearsay by cable.

## Fix

A report that the gateway has checked itself stands until the next is overdue.

A lying gateway is still believed about devices that do not report here, and about clones, as a twin may report only there.

## Test

`tests/bugs/guards/one_gateway_has_a_sound_device_flagged.py`.

## Cost

A second report in memory for each device. One that changes gateway is shown by its earlier report for up to 55 s.
