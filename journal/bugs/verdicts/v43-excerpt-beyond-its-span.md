# V43: An excerpt answered beyond its span

Found by an independent tester of the operator's tools (a model).

## How it showed

An excerpt of one device listed 2 of 10 events, with nothing missing.

## Cause

That was only a warning, which set no exit code and was left out of JSON.

## Fix

It counts as missing, and JSON has every warning. With no span given, the excerpt's own is meant.

## Test

`tests/bugs/inquiry/excerpt_asked_beyond_its_span.py`
