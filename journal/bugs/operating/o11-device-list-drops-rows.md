# O11: `enrol --csv` dropped rows

Found by an independent tester of public bug reports (a model). It took 5 of 8 devices, and exited 0.

## Cause

Rows above the header were skipped as titles, and a ditto mark opened a quoted cell that swallowed rows.

## Fix

A row above the header with a key in the key's column is refused by its line. So is a cell that has swallowed a line with a key among other cells. A
column called "Device type" with no `role` beside it is refused too. The first fix refused any long hexadecimal number there, and a tester of the fixes
(a model) showed sound titles and notes that had one.

## Test

`tests/bugs/host/device_lists.py`.

## Cost

None.
