# U14: Two liars in a parted datum better a lease, or tell different lines

Fixed where the sound members run 0.8. Found by a reader of the code (a model), and shown only in unit tests.

**How it showed.** Of four lines, two that claimed an exact lease outvoted two that granted a margin. Two that were 1 ms ahead for one device and behind for another gave group intervals that missed each other by the 40 µs between the sound lines.

The lab's liar `pull_members_apart` was written first, and broke no promise in 16 runs with offsets of 20 µs to 1 ms. An interval always reaches the nearer sound line, so the liars must pull those apart by more than the links' width. Notices let them turn only slowly, and the datum was replaced 20 to 60 s after the fall. That is no proof, so the rule was mended all the same.

**Cause.** [The lease of three](t430-parted-liars.md) asked a third member only about a lease's end.

**Fix.** No device hears both liars, so each sound member misses one. It says so in its line. While fewer than three lines deny it, a lease has the strictest terms of three, and one inner line is left out, so that the interval holds all four. Records hold the lines as changed, so neither verifier changes.

| option | why not |
| --- | --- |
| The terms of three, always | Members speak in turn, so every recovery would wait for the third |
| End the lease on one member's word | One liar could put the mine in holdover |
| Go by the members that ask to leave | In a split of one and three, neither sound member does |

At first a member said so after 10 s, and restated its line again when it heard the other. On the jammed air of the sweep's seed 105 that came and went many times, and the mine ended in holdover. It now waits 15 s, and takes it back only with its next line.

**Cost.** A byte in those members' lines, and one more restatement. Until such a datum is replaced, one liar in it can widen the group.

**Test.** `LeaseOfThree.TwoLiarsInAPartedDatum*`, `LeaseOfThree.ThoseWhomTwoLiars*`, and `suspects/parted_liars_tell_different_lines.py`, which passed before too.
