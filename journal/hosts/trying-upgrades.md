# Trying upgrades with real builds

Tests upgrade running daemons from real older builds. From 0.4 the time is away for 22 to 48 s.

## From 0.4

A saved store shows that data opens. It cannot show that the time survives, which rests on the host's raw clock running on between the two daemons. So the test builds 42c1d7e, unoptimised, and upgrades eight running daemons in turn,
in the hardest mine: no feed, and no rated calendar. The changelog's `roster survey --archive` could not be followed at once, as a young archive has no trails for ten minutes.

Stopped politely, old members of the datum waited up to 85 s each to hand over to neighbours that no longer heard them, and in one run of three the first device had no time for 185 s. So the package now skips the hand-over when it replaces 0.4. The time was then away for 22 to 48 s in 13 runs.
An earlier run took 88 s after the last restart, and its cause was not found.

## To a later version

| way to make "a later build" | |
| --- | --- |
| a patch, built by the test | a second build of the daemon, and the patch rots with each edit near it |
| a switch in the product | code that no user needs |
| **one more file, linked in round two calls** | one compilation. It names two mangled symbols, so a change of either fails the link |

The radio's own tests had long shown that a new kind of message is answered for and dropped. Real daemons died of it: the answer bears its message's kind, and their table of frames sent had no such row.
One frame from anybody would have done that. It was first taken for a fault of the later build alone, which died the same way.

## The package

Pages link to sources and tests that the package lacks. Shipping those would ship the repository, and there is no public address to point to. So installing turns each such link into words that give its path.
Man pages are made from `--help` at the same moment, one for each command, and cannot differ from it.
