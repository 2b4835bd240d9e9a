# R44: A damaged roster hides an archive

Found by an independent tester of the operator's tools (a model).

## How it showed

With a sound `--roster` given, the documented mending took 0 of 100 freed stamps. With a volume's header damaged in its place, it took all.

## Cause

`collect` opens a source archive without the roster in hand, and lets the errors of its small files escape.

## Fix

Open: no fix has been tried. Each should be a fault of the source that is named, and no more.

## Test

`tests/bugs/inquiry/archive_with_a_damaged_roster.py`
