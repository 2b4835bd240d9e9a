# L1: files of equal content shared one stamp

Found by two independent testers, of the clients and of public bug reports (models). Three alarms in one `stamp --retry-key` all got the first one's
id, label and time.

## Cause

Each key was made of the one text and the digest.

## Fix

L53 has since changed which files' keys cover their names. At first, under `--out-dir` each file's key also covered its name. Before it stamps, the command looks up that key and then its other form, by an event whose
capture is of no start, so keys that were already used find their stamps. If several files have that content, the plain key's stamp goes to the one
that its label and capture fit, or else to the one whose record it is in the folder. If nothing shows whose it is, they are in doubt, and the message says how to settle that.
Stamping both anew would give one event two stamps. The library leaves in doubt a second event of a batch that has another's key and digest but its own moment or label.
An empty key is bad input.

The second fix looked up only the other form. A tester of the fixes (a model) showed that it gave one file another's stamp, stamped twins again after
an upgrade, and never stamped a twin with a label of its own.

The first fix gave the plain key to the first file by name. A tester of the fixes (a model) retried a batch that had grown: the new file sorted first
and took the stamp, and the old one was stamped twice. A key must not depend on the other files. Mixing in the moment was rejected too, as a program
that captures again when it retries would stamp twice.

## Test

`tests/bugs/host/stamp_command.py`; `ClientTest.TwoEventsOfABatchNeverShareAStamp`.

`tests/bugs/host/plain_key_goes_to_a_twin.py` shows the doubt, and follows its advice. A tester of the fixes (a model) showed that a stamp whose record was freed still went to every twin. Its label cannot be read, so it goes only to a file that has its record, or to a lone one with no label:
`tests/bugs/host/freed_key_swallows_another_event.py`.

## Cost

An empty key is refused. A keyed command asks the daemon three times.
