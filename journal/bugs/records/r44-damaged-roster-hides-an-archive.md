# R44: A damaged roster hid an archive

Found by an independent tester of the operator's tools (a model).

## How it showed

With a sound `--roster` given, the documented mending took 0 of 100 freed stamps.

## Cause

`collect` let the errors of a source archive's small files escape.

## Fix

If it cannot open one, it uses the new archive's roster, and names the fault. A manifest or a reply that cannot be read is a finding.

## Test

`tests/bugs/inquiry/archive_with_a_damaged_roster.py`
