# V3104: `shots` proved a shot from two first ends

Found by a tester (a model), on real daemons.

**How it showed.** A controller stamped a span for each of two detonators. The records of the two first ends proved a shot that may have been 50 ms late.

**Cause.** Any second record of the device passed for the other end.

**Fix.** Only another stamp of the same file does.

**What is left (V3152).** The mark does not say which end it is, and an entry with two stamps of one file has none. Nor have ends that the library sends in different requests. `host/shots_proves_first_ends_with_no_mark.py` shows both. No reader can mend that: such a record is byte for byte that of a controller which stamped those instants and no later end. The issuer must mark them, which was not built.

**Tests.** `host/shots_proves_two_halves.py`.
