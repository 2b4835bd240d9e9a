# O50: GO leaves out a place with two numbers

Found by an independent tester of the records' fixes (a model).

## How it showed

`mine --place "level 3"` said GO with a dead device at "Shaft 2 level no. 3". Version 0.3 does it too. It was the third wording to slip through.

## Cause

Each earlier fix taught the matcher one more wording, and left out whatever it did not understand. Here the shaft's 2 was taken for the level's.

## Fix

The burden is turned round: a device is taken if the question could mean it. A word matches its longer and shorter forms, a number matches a range, a place with no figure
cannot deny one, and a place that says less than the question is taken. A letter with no plain form, such as ł, matches any plain letters (a second tester of the clients, a model, found those). One exception is left: a distance, beside the question's own form with another number.

No rule knows every name for a place. So the answer shows each device's place, and a GO lists every other device that is not ready.

This fix first took every `m` after a number for metres, and so left "level 3 M4" out of "M4". A tester of the fixes (a model) found that.
Taking it so only at the end of a phrase left out "level three, 40 m inbye", as another found. So both readings are tried.

## Options

- Every word, and no exception: "level 30" then takes a device at 30 m on each level, and `--group` fails in a mine that is split elsewhere.
- Taking devices with no place: any vehicle that has left the mine would stop every blast. They are listed instead.

## Test

`MineViewTest.APlaceTakesEveryDeviceThatItCouldMeanAndShowsTheRest`, `tests/bugs/radio/go_leaves_out_a_place_with_two_numbers.py`

## Cost

A question may take devices that were not meant. They show in the answer, and naming devices avoids them.
