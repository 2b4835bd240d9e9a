# A filtered timeline claimed orders that `compare` denies

Found by an independent tester of the pages (a model). With one device chosen, the page said that every event was ordered, and a row said that it came before all below it.

## Cause

The summary counted only the rows that were shown, and the words on witnesses assumed an order against the rows below.

## Fix

The summary also counts the pairs that a filter hides, and a row claims nothing of those below.

## Test

`tests/inquiry/test_page.py`.
