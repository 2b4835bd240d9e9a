# O60: NO GO for a sound place, soon after a gateway starts

Found by an independent tester of the radio's fixes (a model).

## How it showed

A sound place went GO, then NO GO for up to 22 s, then GO.

## Cause

A report says when it was made, in mesh time. A gateway begins its first round before it has the time, so it aged that round's reports from the round's start: 36 s on arrival.

## Fix

A gateway dates such a round as soon as it is synchronized, on the late side, so that news never seems younger than it is.

## Test

`Gateway.NewsOfARoundThatBeganWithNoTimeIsAgedFromWhenItWasMade`

## Cost

None.
