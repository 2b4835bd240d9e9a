# R166: A backup puts an old roster into a running gateway's archive

Found by an independent tester of these fixes (a model).

## How it showed

A backup was copied over an archive with `cp -a`, after an update of the roster. For 30 s or more, `audit` called new stamps damaged, and `collect` set them aside.

## Cause

The gateway compared its roster only with the one that it had read, and looked at the file only when it began to read the archive through.

## Fix

It reads the file again whenever its size, date or inode has changed: before each batch, and at each look.

## Test

`KeptArchiveTest.AnOlderRosterThatIsCopiedOverItsOwnIsReplacedBeforeAnythingIsAdded`, in `tests/host`.
