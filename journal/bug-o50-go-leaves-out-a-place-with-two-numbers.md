# O50: GO leaves out a place with two numbers

Found by an independent tester of the records' fixes (a model).

## How it showed

It said GO. Version 0.3 does it too.

## Cause

A number counts on either side of a word, so the shaft's 2 is taken for the level's. A place that has every word is then left out, which errs towards
GO.

## Fix

Open: no fix has been tried. Any place that has every word should be included.

## Test

`tests/bugs/radio/go_leaves_out_a_place_with_two_numbers.py`
