# A voter that was replaced away from the mine was forgotten

Found by an independent tester of a fix (a model).

## How it showed

With three of four voters beyond a cut, one was replaced from a laptop, and then a second beside a device. Both sides had a quorum.

## Cause

The census counted the first one's new unit as present, though its old one ran on.

## Fix

As many replaced voters as may have gone unchecked count as beyond the cut.

## Test

`fleet/voter_replaced_away_is_forgotten.py`.

## Cost

Replacing a voter may be refused with one dead voter fewer than before.
