# R71: Doubt on a failing disk stamps twice

Found by an independent tester of the records' fixes (a model).

## How it showed

The keys stamped twice. Version 0.3 does it too.

## Cause

The mark that a log has unwritten entries is written alone, but the entry goes to the neighbours whether or not that succeeded.

## Fix

An entry with retry keys goes to the air only once the disk has it, or shows that it may lack it: by the mark, or by still being empty. Otherwise it waits in
memory, with those after it, and no checkpoint covers it. Its keys are given no id, since a restart would lose the entry, and they would then get their first
and only stamps.

Two promises conflict here. Sent to the neighbours, the entry would outlast the disk, but the next start could not know of it, as in R68. It was never issued,
and later events on such a disk are refused, so it is the few entries in hand that are at risk. A full disk can still write the mark, so R63 stands.

## Test

`tests/bugs/records/doubt_on_a_failing_disk_stamps_twice.py`, and in `src/device/log`: `RetryKey.GoesToNoNeighbourWhileTheDiskTakesNoWriteAtAll`.
