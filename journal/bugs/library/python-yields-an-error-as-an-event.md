# Python yielded an error as an event

Found by an independent tester of the clients (a model). A refused cursor came out as a row.

## Cause

The command prints its failure as JSON.

## Fix

That line becomes the exception's message.

## Test

`tests/bugs/clients/python_yields_an_error_as_an_event.py`.
