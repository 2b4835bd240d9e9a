# O23: The backlog reads zero

Found by an independent tester of the operator's tools (a model).

## How it showed

The backlog of 20 read 0 after the devices restarted, with none archived.

## Cause

Logs are counted only once a gateway has been heard, and that is not saved.

## Fix

The backlog is counted whenever the roster has a gateway.

## Test

`tests/bugs/records/backlog_after_a_power_cut.py`
