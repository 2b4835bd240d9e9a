# L23: An empty option swallows a file

Found by an independent tester of the clients (a model).

## How it showed

With an empty shell variable after `=`, two files of three were stamped.

## Cause

The parser takes the next word for an option whose value is empty.

## Fix

A word that ends in `=` passes through the parser with a zero byte added, so its value is the empty text.

## Test

`tests/bugs/host/empty_option_takes_no_file.py`

## Cost

None.
