# H450: A copy of the authority's key can replace the spare

Found by an independent reader of the manual, and shown by a tester of suspected bugs (both models).

**How it showed.** A copied key replaced the spare, and then itself. Both `recover` and `merge` then refused the owner.

**Cause.** The authority's key alone may name a new spare. The spare was designed against loss, and not theft.

**Fix.** Not tried, so it is open. The reader proposed that only the spare may replace the spare.

**Test.** `suspects/thief_replaces_the_spare.py`, an expected failure.
