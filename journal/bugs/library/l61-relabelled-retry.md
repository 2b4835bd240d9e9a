# L61: A retry with another label is refused though logged, or stamps twice

Found by an independent tester of the clients (a model).

## How it showed

The same key and content with the label "roof fall (retry)" gave `Refused`, which means in no log. Across `--out` and `--out-dir` it gave a second stamp. Version 0.3 gave the first.

## Cause

The fix of L1 took another label as proof of another event.

## Fix

It may be either, so it is in doubt, nothing is stamped, and the error names the first stamp. Only a record in the folder, under another file's name, shows that it is another event (L53).

## Test

`Refusal.IsNotGivenForAKeyThatComesWithAnotherLabel`, `tests/bugs/host/renamed_file_stamps_twice.py`

## Cost

A program that changes its label between tries must keep it the same. To give it the first stamp, as 0.3 did, would give a second alarm the first one's time and label.
