# Parked voters cost the mine its quorum

Found by an independent tester of a fleet's upkeep (a model).

## How it showed

Retiring a parked voter took the quorum with no warning. `seal` seated parked spares, and `reseat` refused after `park`.

## Cause

One test said both who may be drawn and who has a vote.

## Fix

They are two. A parked voter answers a census, and no draw seats one.

## Test

In `fleet/`: `retiring_a_parked_voter.py`, `reseat_after_parking.py` and `parked_spares_are_founding_voters.py`.
