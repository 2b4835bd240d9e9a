# A storm left a vehicle's stamps a copy short, and the mine wide

Found by the test `promises_twists`, on a quiet machine. The run before it had passed.

**How it showed.** After the calm, four stamps that had been issued with three copies had not had them made up. The three that were printed were a vehicle's, on two devices and in one archive. The groups' half-width was 227 µs, where 200 is promised.

**Cause.** Not known, nor whether 0.5 has it. The run's disks were not kept.

**Fix.** Open, and not yet tried.

**Test.** `promises_twists` expects just those two breaches, with a width under 250 µs, and fails on any other. It needs a case that shows them in every run.
