# L23: An empty option swallows a file

Found by an independent tester of the clients (a model).

## How it showed

With an empty shell variable after `=`, two files of three were stamped.

## Cause

The parser takes the next word for an option whose value is empty.

## Fix

Open: no fix has been tried. The value should be the empty text.

## Test

`tests/bugs/host/empty_option_takes_no_file.py`
