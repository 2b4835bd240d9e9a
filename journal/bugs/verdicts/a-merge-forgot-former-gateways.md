# V3603 and V3604: A merge forgot former gateways, and when their service ended

Found by a tester (a model), on real daemons.

**How it showed.** After a merge from an old backup, `audit` no longer missed a device that had been a gateway only on the other branch. And one that the other had retired was missing for good, though its archive had been read to its end.

**Cause.** Readers go by the main line of versions. The merge took only the final role, and signed retirements with its own date.

**Fix.** It signs the role and its end again, and retirements, with their dates. Readers end a gateway's service when that update took effect, but for a revocation, which an operator can backdate.

**Tests.** `fleet/merge_forgets_a_former_gateway.py` and `fleet/merge_dates_a_gateways_retirement_late.py`.
