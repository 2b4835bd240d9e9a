# The timeline gave an untrue reason for doubt

Found by an independent tester of the pages (a model). In a mine with no survey, it said that 76 events were not witnessed within five seconds. All were.

## Cause

One count stood for both reasons.

## Fix

Each has its own line.

## Test

`tests/inquiry/test_page.py`.
