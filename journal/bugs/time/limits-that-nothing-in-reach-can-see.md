# V965, T966 and S967: faults that nothing in reach can see

Found by testers and readers of the manual, whose notes had no tests (models).

**How it showed.** Each now has a test that fails.

**Cause.** In each, a sound history looks the same.

| bug | looks the same as | the only rule that would close it |
| --- | --- | --- |
| V965, a lone false accusation | a true one, as an accusation carries no proof | Never doubt on one word. That clears a stepped counter whenever one journal survives |
| T966, three changes of rate that cancel | no change, at both readings | Never use the kernel's declared rate, which makes bounds several times wider |
| S967, a liar in a pair | a fault of the device's own counter | Ignore a lone witness, and so sign wrong times |

**Fix.** T966's rule was built and [measured](../../hosts/timestamp-conversion.md): 226 µs at 14 hops, against 28. It is `experiments/declared-rate/allow-for-any-rate.patch`. V965's was built too, as `experiments/doubts/one-word-casts-no-doubt.patch`. Its test passes, and `Tampering.ALoneAccuserCastsDoubtIfNobodyElseWasWatching` fails, on the same archive. So no reader can mend it. Sending the journals around an accused device sooner would shorten the doubt, and was not built. Nor was S967's rule. All are open.

**Test.** Each bug's marker names it.
