# R110: A crowd hides the holders

Found by an independent tester of the core (a model).

## How it showed

Five of 60 daemons on one network started first, and stamped. When the rest came, each chose other partners. One then lost its disk. With a backup, its retry key stamped
twice in 4 s. With an empty disk, the record stayed away and the key in doubt. Its holders ran throughout.

## Cause

The log asks only peers, and in a crowd those are the partners that the radio has chosen by their numbers.

## Fix

The log tells the radio whom it seeks, and those are chosen too: for 40 s after a start the neighbours that its disk names, and six at a time of those that a disk which may lack
entries still waits for. To ask through a relay would need a route, as a holder can be four partners away. To keep every holder as a partner would load every crowd all the time.

A backup that is older than its holders names none of them, which is R68.

## Test

In `src/device/log`: `RetryKey.SeeksHoldersThatACrowdHasDisplaced`. The tester's two cases on 60 daemons passed, once each.

## Cost

A device in a crowd has more partners for some seconds after a start.
