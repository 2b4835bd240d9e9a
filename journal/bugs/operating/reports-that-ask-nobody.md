# O2850 to O2852: Reports that ask nobody

`get` asks afresh. `status` and `mine` use the same assessment on words that they already have, so they count a destroyed gateway for 96 s, a lying far holder until its next proof, and distances that only lists show. Three stricter rules were built, and each reports exposure in a calm mine. All three bugs stay open.

Each trial is 300 calm seconds of the log's test mesh, on mains and seed 1, with a stamp every 30 s. A second counts if exposure is reported over 5 s after the last stamp. The code is `experiments/copying/stricter-reports.patch`.

| rule | mine | such seconds of 250, before | after | oldest age reported |
| --- | --- | --- | --- | --- |
| an archive's word lasts 20 s | 8 devices, two gateways | 0 | 49 | 271 s |
| only the survey proves a distance | 28 devices, no survey | 1 | 250 | 300 s |
| a batch counts once its holder has given a later proof | 28 devices, surveyed | 1 | 134 | 48 s |

The first two pass their bugs' tests, and make a sound mine unhealthy. Words can be no fresher than the gateways' rounds. The third stays under the minute on mains, but a battery asks only every two minutes. It was not run beside a liar, who can anyway drop an entry just after proving it.

**What changed.** `status` says that "none" goes by the last minutes' words. `mine` says so if only lists speak for the far copies. Neither JSON has a field for that yet. A third count, of entries that are neither exposed nor proven, would be the true cure for the lists. It needs a new version of the local report and of the health that devices send.

**Tests.** Two disabled ones in `clearance_test.cpp`. `records/audit_of_lying_far_holders.toml` holds five lying far holders against the disks: on seed 1, seven reports were too low, and no `clear` or count was false. It fails on any that is.

**R2853.** That run also has two stamps that never get clear, one of them for over three minutes. They were first taken for a liar's, as their ids begin with 39. But that is a place in the roster: the issuer is device 0, which is sound, at the tunnel's end and next to a liar. The cause was not traced, and no fix was tried.
