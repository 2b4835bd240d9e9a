# S404: A freed holder fills again

Found by an independent tester of the records (a model).

**How it showed.** Two full holders were freed, as their warning advised. A minute later the issuer had sent back 2,084,553 of 2,093,007 bytes, and new stamps again got one copy.

**Cause.** By the tester's reading, only a holder's own pruning counts as making room, so it takes back what a collector has.

**Fix.** Only the advice is corrected: the warning says to free the issuer too. Treating such entries as released was not tried, so it is open.

**Test.** `records/freed_holder_fills_again.py`, an expected failure.
