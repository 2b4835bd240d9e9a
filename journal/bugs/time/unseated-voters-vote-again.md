# Voters with full disks return to their old seats

Found by an independent tester of timekeeping (a model).

## How it showed

Three voters lost their seats while their disks were full, and restarted behind a cut. Two times of ±50 us were 3 to 6 ms apart.

## Cause

They voted under a roster that was not saved. A full disk still rewrites the timekeeper's row, so they could pledge in the old seating.

## Fix

That row holds the seating. No vote or answer to a poll leaves until it is saved, and none in an earlier seating.
Holding the roster back until it is saved was the other choice. A full disk would then keep a revoked key in.

## Cost

One write for each voter and change of seats. Voters that have lost their roster give no quorum until they hear it again.

## Test

`time/unseated_voters_vote_again.py`; `model/seatings.pml`, which fails without either half of the rule.
