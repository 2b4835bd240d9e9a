# O22: GO with a read-only disk

Found by an independent tester of the operator's tools (a model).

## How it showed

Its own `status` said that stamps are refused. Its report 29 s later said that the disk was fine, and the shot's stamp was not issued.

## Cause

Health counts only failed writes. A failed opening or read goes only to the host's status.

## Fix

Open: no fix has been tried. Health should carry any failure of the disk.

## Test

`tests/bugs/radio/go_with_a_read_only_disk.py`
