# L82: `--out` takes a batch's freed stamp for its own

Found by an independent tester of the clients (a model). It is a remainder of L53.

## How it showed

A batch stamped `north`, and the record was freed. `stamp south --out`, with equal content and the same key, was told "this was stamped as", with the north's id, and exit 1.

## Cause

Only the record shows whether a key's first stamp signs a name. Without it, that stamp was taken for one of `--out`.

## Fix

The error says that only the archive shows whose it is, and to use another key for another event. The device cannot know more: it keeps only the key and the id.

## Test

`tests/bugs/host/freed_key_swallows_another_event.py`

## Cost

None.
