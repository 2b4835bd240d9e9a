# A dead disk counted as a copy, and stranded an alarm

Found by an independent tester of the records (a model).

## How it showed

30 minutes after a holder's disk gave only EIO, `get` said 3 copies. An alarm whose sensor's disk died stayed underground.

## Cause

Statements came from memory, and holders took over only from a silent issuer.

## Fix

After any failure the store reads one row. While that fails it lists nothing, and tells its neighbours, which then answer for its entries.

## Test

`tests/bugs/records/dead_disk_still_counts_as_a_copy.py` and `tests/bugs/records/dead_disk_strands_an_alarm.py`.

## Cost

One read a second on a failing disk. Requests gain a flag.
