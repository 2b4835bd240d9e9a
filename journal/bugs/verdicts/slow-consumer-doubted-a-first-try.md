# A slow consumer doubted a sound first try

Found by an independent tester of the clients (a model).

**How it showed.** It said that the retry was not in the archive, though it was.

**Cause.** Another consumer had put that in their shared index, and this one sought it in an older view.

**Fix.** Other tries are read from the newest view.

**Cost.** None.

**Test.** `tests/bugs/clients/slow_consumer_doubts_a_first_try.py`.
