# The MQTT example hid a refusal

Found by an independent tester of the public tools (a model).

## How it showed

It ran on in silence, and published nothing.

## Cause

It had no handler for a refused or failed connection.

## Fix

It says when the broker's state changes, and keeps trying.

## Test

`public/mqtt_example_hides_a_refusal.py`.

## Cost

None.
