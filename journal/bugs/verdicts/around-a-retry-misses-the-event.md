# `--around` a retry missed its event

Found by an independent tester of the inquiry (a model). The span listed neither the event nor the alarm beside it, and exited 0.

## Cause

It was centred on the record that was named.

## Fix

It is centred on the try that stands for the event.

## Test

`tests/bugs/inquiry/around_a_retry_misses_the_event.py`.
