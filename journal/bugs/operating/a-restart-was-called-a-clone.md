# A restart within one round was called a clone

Found by the project's own tests.

## How it showed

A device was shown as running twice for four minutes.

## Cause

The old start's last report came after the new one's first, which looked like a return to an earlier boot.

## Fix

Such a report counts only if it was made after the other boot was first heard.

## Test

`MineTable.ARestartWithinOneRoundIsNoClone`.

## Cost

A true clone can take one round longer to be named.
