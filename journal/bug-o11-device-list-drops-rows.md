# O11: `enrol --csv` dropped rows

Found by an independent tester of public bug reports (a model). It took 5 of 8 devices, and exited 0.

## Cause

Rows above the header were skipped as titles, and a ditto mark opened a quoted cell that swallowed rows.

## Fix

A row above the header, or a cell of several lines, is refused by its line if it holds anything like a key. A column called "Device type" with no
`role` beside it is refused too.

## Test

`tests/bugs/host/device_lists.py`.

## Cost

A title row cannot quote a key.
