# A parked device hid all its troubles

Found by an independent tester of the fleet's tools (a model).

## How it showed

Two units ran under a parked key, and `mine` said Healthy.

## Cause

Its reports, and its neighbours' word of it, were dropped.

## Fix

A parked device that runs is judged like any other. Only its silence is excused.

## Test

`tests/bugs/fleet/parked_device_hides_its_troubles.py`.

## Cost

A spare that runs in a poor place needs attention until it is switched off.
