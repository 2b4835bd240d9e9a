# L62: `stamp --out-dir` writes over a damaged record

Found by an independent tester of the clients (a model).

## How it showed

A record that had gained a final newline was replaced, with its sound receipts, and nothing was said.

## Cause

A file that did not decode was taken for a free place.

## Fix

It is kept as `NAME.damaged.record`, with its receipts. And if `--out` cannot read the record that it would replace, the error names the new stamp.

## Test

`tests/bugs/host/stamp_command.py`

## Cost

None.
