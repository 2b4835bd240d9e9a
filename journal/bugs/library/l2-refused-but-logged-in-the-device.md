# L2: The device refused events that were logged

Found by an independent tester of the clients (a model).

## How it showed

A batch that was in doubt was repeated with its keys, and 200 of 200 were refused as overload.

## Cause

The device refused before it looked at the key. So it did when it could not read the key, or had erased the record.

## Fix

A keyed request is always looked up, and refused only once its key is known to be unused. Otherwise it is in doubt, with the id if that is known.

## Test

In `src/device/log`: `Refusal.*`.
