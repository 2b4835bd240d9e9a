# O80: GO leaves out a stretch across the datum

Found by an independent tester of the operator's tools (a model).

## How it showed

`mine --place "RL 20"` said GO with a dead device at `RL-50 TO +50`, `between RL-50 and RL+50` or `RL-50..+50`.

## Cause

A dash after a word counted as a sign only before a lower-case "to".

## Fix

Each number of the folded text notes the dash before it. One after a word may be a sign if the question has that word, or the place has a "+" or a "to". A place or a question that may have numbers of both signs spans zero.
To count every hyphen would have made "crosscut-12 level 5" span every level up to 12.

The same tester saw by reading that `RAMP 200 M EAST` left out `RAMP 1, 200 M`, which small letters take, and a unit test bore that out: a capital M within a phrase was only read as a name. Each text is also read in small letters, which can only take more devices.

## Test

`Place.AStretchReachesTheDatumOnlyIfItsEndsMayHaveOtherSigns`, `Place.CapitalsLeaveOutNothingThatSmallLettersTake`

## Cost

"level-5 bay 9" is taken for "level 3", as it has the shape of "RL-50 bis 50" (O74).
