# S120: A member starts an heir at a rival's rate

Found by a developer of the radio (a model), in a seeded test of faded channels.

## How it showed

A new mine with no feed had its first lease at 65 s, and then widened by 25 µs a second, to 2 ms. It was tight only after a hand-over at 160 s. No interval was wrong.

## Cause

For its first 20 s in a group, a device goes by the last rate that it measured well. That is right where one time line carries on. But rival first groups each have their own rate.
A device that had come from one 19.9 s before founded the heir of another, and drew its line 61 ppm from the other two. A datum of three cannot leave that line out.

## Fix

In a group whose time is only a guess, a device goes by its measure of that group.

Of 80 seeds of that mine on eight channels, 77 were over 200 µs for just as long as before. One went from 25 s to none, and one from 17 s to 28.
One whose middle links are too faded to keep one group went from 19 s to 100, with 57 s of holdover. It splits with or without the fix, at other moments.

## Test

`Opinions.ANewcomerCarriesTheLastRateIntoAKeptTimeButNotIntoARivalGuess`
