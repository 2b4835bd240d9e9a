# O22: GO with a read-only disk

Found by an independent tester of the operator's tools (a model).

## How it showed

Its own `status` said that stamps are refused. Its report 29 s later said that the disk was fine, and the shot's stamp was not issued.

## Cause

Health counts only failed writes. A failed opening or read goes only to the host's status.

## Fix

Health says that the disk is failing from any failed write until one succeeds. Every start writes. After a passing fault, a device that stamps nothing is NO GO until its next write.

## Test

`tests/bugs/radio/go_with_a_read_only_disk.py`
