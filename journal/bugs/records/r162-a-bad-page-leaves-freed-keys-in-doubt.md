# R162: A bad page leaves freed keys in doubt

Found by an independent tester of the core (a model).

## How it showed

A bad page took the index row of a log that had been freed. Of its 256 keys, 231 were in doubt for good, where an empty disk called them all archived.

## Cause

Only that row said that the entries were erased. The holders said so too, but their word was dropped for a key that had a row.

## Fix

It is taken if the row names the same stamp, and the index knows nothing of that place.

## Test

`ErasedKeys.AreStillCalledArchivedAfterTheirLogsRowOfTheIndexIsLost`, in `src/device/log`.
