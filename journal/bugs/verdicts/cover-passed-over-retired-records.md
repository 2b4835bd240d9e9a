# A cover passed over retired records

Found by an independent tester of the operator's tools (a model).

## How it showed

`roster revoke --archive A --all` left all of a device's retired records in doubt, with exit 0.

## Cause

It read only attached segments.

## Fix

It reads retired ones from the folder that they went to. If that is not mounted it says so, and still revokes, as that may be urgent. A warning alone was tried first, and covered nothing.

## Test

`tests/bugs/inquiry/cover_passes_over_retired_records.py`.

## Cost

It then uses no catalogue, so it is slower on a large archive.
