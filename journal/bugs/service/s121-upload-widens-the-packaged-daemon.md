# S121: An upload widens a daemon that has no privileges

Found by an independent tester of the fix of [T58](../time/t58-frames-that-the-host-copies.md) (a model).

## How it showed

One host of five kept about ten packets in a queue of 10 Mbit/s. Its daemon, run as the package runs it, was 3.3 to 3.4 ms wide, 3 times of 3. It was 47 µs before that fix, 44 as root, and 48 with no upload. The other four stayed at 50 µs.

## Cause

Without `CAP_NET_ADMIN` the daemon cannot see that nothing copies its frames. So it times them before the queue, and the wait counts as flight.

## Fix

Open, as the price of T58. That same wait is how much too tight a link was beside a copy, and a wide answer is better than a wrong one. No cure was built.

| idea | why not |
| --- | --- |
| Give the packaged service the right | A daemon that faces the network could then change it. An operator who needs this can grant it |
| A setting that says that nothing copies frames | It would go on saying so after somebody adds a rule |
| Send with `SO_PRIORITY` 6 | It would pass only queues that have bands, and not this one |

A queue that serves flows in turn, such as `fq_codel`, should let beacons through. That was not measured, as the kernel at hand had none.

## Test

Open: `tests/bugs/time/upload_widens_the_packaged_daemon.py`
