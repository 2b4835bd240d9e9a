# A limit on width, held by real daemons on a shared host, failed by chance

**Found by** an independent reviewer of the tests (a model), and then by a whole run of CI.

**How it showed.** `stopping_a_member_widens_daemons` saw the others go from 70 to 114 us, where 105 were allowed, while ten other tests of real daemons ran beside it. It had passed on the commit before.

**Cause.** A daemon's width follows the delays of its frames, which follow the host's scheduler. The case compared the worst of 15 seconds with the worst of the next 77, on a host whose load changed meanwhile. That this was the cause of the one failure is inferred, not shown: the same mine in the simulator, on 20 seeds, is widened by 0.88 to 1.44 times.

**Fix.** The limit moved, unchanged, to `stopping_a_member_widens_nobody`, which plays the same twelve hosts on ten seeds and allows no miss. The case on daemons now checks what the simulator cannot: that SIGTERM makes a daemon wait for the hand-over, that it exits 0, and that all the others stay synchronized. `restarts_in_turn` still holds daemons to 1.5 times, over medians of ten seconds.

**Checked by** an independent tester of the operator's tools (a model). It found that a short widening from the host's own code would now pass at any size, so the daemons keep a gross limit: ten times, or 1 ms. It also noted that 1.44 in the simulator leaves 1.5 almost no margin, so the 1.6 that was seen may have been real.
