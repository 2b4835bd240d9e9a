# R42: A deleted store loses a race

Found by an independent tester of the core (a model).

## How it showed

A lone device stamped without pause while its file was deleted. On a tmpfs it took 10 to 85 deletions, and 2,135 of 2,135 stamps were gone. With no
stamp under way, 1,811 deletions lost nothing.

## Cause

The store asks once whether its file has moved. If the file goes just after, reading its size by name throws, the database is closed, and the last
descriptor is dropped.

## Fix

The store keeps a descriptor of its file from before the file has its name, and never lets go of it for another. Any failure after which the name
leads elsewhere has the bytes written back through that descriptor, and the work done again. Taking only the size from the descriptor would have left
the spells in which the database is closed, as after a failed write.

A file that still has a name, in a folder that has gone from its path, is not written again: its disk is unmounted. A tester of the fixes (a model) had
stamps issued into the bare mount point, and denied once the disk was back.

## Test

`tests/bugs/host/store_deleted_while_stamping.py`, and `StoreTest.AFileThatIsDeletedWhileItIsClosedAfterAFailureIsWrittenAgain`

## Cost

None.
