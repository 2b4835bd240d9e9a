# S404: A freed holder fills again

Found by an independent tester of the records (a model).

**How it showed.** Two full holders were freed, as their warning advised. A minute later the issuer had sent back 2,084,553 of 2,093,007 bytes, and new stamps again got one copy.

**Cause.** By the tester's reading, only a holder's own pruning counts as making room, so it takes back what a collector has.

**Fix.** Only the advice is corrected: the warning says to free the issuer too. It is open. These were weighed, and not built:

| option | why not |
| --- | --- |
| the issuer takes the holder's word that a collector has them | Liars could take turns to leave a stamp on its issuer alone |
| it offers them only in room to spare | A small disk would still fill to four fifths of what it held |
| it sends them to anybody but that holder | With two neighbours, the mine would report too few copies for good |
| the holder passes on the collector's signature | This is sound. It needs a new field on the radio, and holders to keep a notice for each run of places |

**Test.** `records/freed_holder_fills_again.py`, an expected failure.
