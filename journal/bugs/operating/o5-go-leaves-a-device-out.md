# O5: GO leaves out a dead device

Found by an independent tester of the operator's tools (a model).

## How it showed

With the gateway's disk full, a device that had since been placed at "level 3" was left out. So was one at "east drive, level 3", for "east level 3".

## Cause

`mine` and the page judged by the roster file, which the daemon could not save. A place was sought as a phrase.

## Fix

`ask_mine` compares the file with the head of the running roster, and fetches that from the daemon if they differ. A place needs the words in any order.

## What failed

Words alone made "Level 30" take "Level 39, 30 m", on every level. Binding each number to the word before it then left out "850 level, east drive, 120 m", as an independent tester of the fixes (a model) showed. A number goes with the words on both sides, up to a comma, and a place is left out only if all of those have other numbers there.

## Test

`tests/bugs/radio/go_by_a_roster_that_is_not_saved.py`, `MineViewTest.APlaceTakesEveryDeviceWithItsWordsHoweverTheyAreWritten`
