# A backlog starves the time

Found by an independent tester of the air (a model).

## How it showed

After 70 s of other traffic at a noisy junction, the mine did not get its time back.

## Cause

Votes took 20 to 40 s to reach the datum. Records, answers and health kept calling into the junction, and each failed call was soon repeated. Having no lease also doubled the votes.

## Fix

All below stamps stands back while a missing lease waits for air, and each repeated call rests longer. [The budgets](../../air/budgets-for-late-traffic.md) has the trials and costs. Stamps there are still late.

## Test

`air/time_returns_at_a_noisy_junction.py`, and `Contention.AllBelowStampsStandsBackOnlyWhileAMissingLeaseWaitsForAir`.
