# S93: A stamp goes in doubt on idle air

Found by CI: `stamps_on_four_channels.toml` left one stamp of a blast unissued.

## Cause

In a crowd, a neighbour that has failed is asked again after one round trip. Asks that had timed out had made that about 8 s. The frames show the air idle from 8 s after the blast,
and no ask for the entry until 0.1 s before it was in doubt.

## Fix

The pause is at most a third of the time that the stamp has left. In 196 runs of overloaded mines that changed the share of unissued stamps by -2 ± 3 points, so it adds no load that shows.
A fixed limit of 3 s was tried first, and seemed to do worse there on 20 runs.

## Test

`tests/bugs/radio/stamps_on_four_channels.toml` showed it on one seed of eight, so it is a weak guard.
