# C3: A wormhole eats the votes

Found by a reviewer of timekeeping (a model).

## How it showed

A liar repeated beacons but no messages, and the whole mine was in holdover on 8 seeds of 20.

## Cause

Devices handed their votes to neighbours that were nearer the datum only through the liar.

## Fix

A relayed beacon takes a second frame's least delay each way. A neighbour whose link is that wide counts as a hop further, and is tried last.

## Test

`tests/bugs/time/wormhole_eats_the_votes.toml`
