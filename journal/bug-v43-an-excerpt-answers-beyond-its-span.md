# V43: An excerpt answers beyond its span

Found by an independent tester of the operator's tools (a model).

## How it showed

An excerpt of one device listed 2 of 10 events, with `"missing":[]`.

## Cause

That case is only a reservation, which sets no exit code and is skipped for JSON.

## Fix

Open: no fix has been tried. It should count as missing.

## Test

`tests/bugs/inquiry/excerpt_asked_beyond_its_span.py`
