# H326: A liar's many starts kept its neighbours busy

Found by an independent tester of the guards (a model).

## How it showed

A minute after 16,000 small logs, each neighbour used over a third of a core.

## Cause

At each turn the mover looked at every log of a lost issuer.

## Fix

It looks at about 16 of one issuer's, drawn by lot.

## Test

`tests/bugs/guards/many_starts_keep_the_neighbours_busy.py`.

## Cost

A lost issuer with hundreds of exposed logs is cleared more slowly.

## Reopened

The case then passed in two runs of the tests, and failed in a third, on a quiet machine, at 47% of a core. Each turn still drew a lot for every log. A turn now goes on from where the last ended. In fifteen runs a neighbour then used 2 to 12%.
