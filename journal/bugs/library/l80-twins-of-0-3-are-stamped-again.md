# L80: A retry of a batch of version 0.3 dates its twins by the retry

Found by a reviewer of the code (a model), on daemons that were upgraded from 0.3. It came with the fix of L1.

## How it showed

Version 0.3 stamped three files of equal content under one key, and wrote one stamp's record for all three. After the upgrade the same command gave two of them new stamps, with the time of the retry, moved their records aside, and exited 0.

## Cause

A stamp could have only one owner, so the other files were taken to have none.

## Fix

A stamp that signs no name is given to every file that has its record in the folder, if the file's label and moment fit it. That record is true of each, and each was told that it was issued.
A file with another label or moment never had a true record, and still gets its own stamp.

## Test

`tests/bugs/host/twins_that_shared_a_stamp.py`

## Cost

Such files go on sharing one id, as they did.
