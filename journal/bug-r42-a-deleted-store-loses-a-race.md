# R42: A deleted store loses a race

Found by an independent tester of the core (a model).

## How it showed

A lone device stamped without pause while its file was deleted. On a tmpfs it took 10 to 85 deletions, and 2,135 of 2,135 stamps were gone. With no
stamp under way, 1,811 deletions lost nothing.

## Cause

The store asks once whether its file has moved. If the file goes just after, reading its size by name throws, the database is closed, and the last
descriptor is dropped.

## Fix

Open: no fix has been tried. The size should come from the descriptor, which must be kept while its file has no name.

## Test

`tests/bugs/host/store_deleted_while_stamping.py`
