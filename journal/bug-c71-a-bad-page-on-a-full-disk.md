# C71: A bad page on a full disk

Found by an independent tester of the records' fixes (a model).

## How it showed

It gave no time in 75 s, `get` failed, and a core spun. It came with the rule that a salvaged read proves nothing absent (R16, R25), which stays, as
lost records are worse.

## Cause

By reading: each try to salvage counts as a loss, even one that fails for want of room, and the log reads its index again at once after any loss.

## Fix

Open: no fix has been tried. 

## Test

`tests/bugs/records/bad_page_on_a_full_disk.py`
