# R7: Made-up names fill the table of neighbours

Found by a reviewer of the code (a model).

## How it showed

A liar greeted a device in 48 names. It issued stamps with one copy beside five sound neighbours.

## Cause

A stranger gave way only after three rounds of silence, even to a neighbour whose beacon had opened.

## Fix

`Precedence` orders the entries, and both tables of neighbours use it. A stranger gives way to any partner.

## Test

`HostileAir.MadeUpNamesDoNotKeepANeighbourOutOfTheTable`
