# V3104: `shots` proved a shot from two first ends

Found by a tester (a model), on real daemons.

**How it showed.** A controller stamped a span for each of two detonators. The records of the two first ends proved a shot that may have been 50 ms late.

**Cause.** Any second record of the device passed for the other end.

**Fix.** Only another stamp of the same file does.

**What is left.** The mark does not say which end it is, so the first ends of two spans of one file still pass for one span.

**Tests.** `host/shots_proves_two_halves.py`.
