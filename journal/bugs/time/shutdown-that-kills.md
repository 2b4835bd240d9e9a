# A shutdown that kills the daemon hides a set chip

Found by an independent tester of the core (a model).

**How it showed.** SIGTERM, five seconds, SIGKILL and `hwclock --systohc`. Stamps of ±90 ms were then 7.9 s off the time line.

**Cause.** A start knew [a shutdown](t453-chips-set-at-shutdown.md) only by the page being gone. Members were still handing over when they were killed, so theirs remained.

**Fix.** The signal itself leaves the file `stopped`.

**Test.** `time/shutdown_that_kills_hides_a_set_chip.py`
