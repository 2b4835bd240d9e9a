# X7 to X9: tests that pass by luck

Found by a reviewer of the tests (a model), and by CI, which refused work for `browser`, `surface` and `faults_liars`.

| test | what was found | outcome |
| --- | --- | --- |
| `datum-of-three-wide` | It failed on 3 of 6 seeds. We took that for a bug in the product (S23). It was the test's: on those seeds a badly biased link makes the mine 300 us wide before the lie | It runs on six seeds, with and without such links |
| `surface` | `BusyRadio` showed sound devices as dead (O2), and the backlog test took 809 s of 800 under a first cure of R5 | Both were mended in the product. Both are still near their limits on their one seed, so a change to the air can flip them |
| `browser`'s accident | It needs at most 2 time frames a second. Eight seeds gave 1.93 to 1.98 | Not changed. The margin is thin, but the budget is the roster's, so a miss would be the product's |
| tests with feeds, and others on real daemons | They would have failed once the built-in list of leap seconds ran out. With that date moved into the past, `client_daemons` and `client_network` failed too, which have no feed | All tests on real daemons name a list that lasts until 2090 |
| `client_feeds_*` | Two tests unpacked chrony at once, and one ran it half written: "Text file busy". It showed when CI began to run one test for each core | `find-chrony` takes a lock |
| the seven that were said to depend on load | They passed in each whole run beside a load of 50 to 90 on 32 cores, but for failures with other causes | Not changed. That is evidence, and no proof |

Not looked into: `faults_liars`' limit on a neighbour's current, which passed throughout, and why sweep seed 920004 passed where its saved scenario did not. X3 removed one such difference.
