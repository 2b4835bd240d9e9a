# Ordering the tries of an event

An event's tries are ordered only where that is proven, and an excerpt carries what the judgement read.

Six finds had one root: which try stands for an event was decided from whatever stamps lay at hand, on whatever scale each had. A verified bundle reversed an order by 21 s, and `compare` another by 5 s.

| option | outcome |
| --- | --- |
| Go by the tries alone | Archive and excerpt always agree. But a retry is usually made before its start has a time, so most retried events would be in doubt. Not built |
| Date a start by its first timed stamp, as before, and put that in the excerpt | An excerpt holds each log without gaps, so a try late in a long start would bring months of it. Not built |
| Date it by its tries, and else by the stamp nearest to them, on each scale | Chosen. The judgement names what it read, and the excerpt carries that |

Mesh time is compared by `time`, which never falls across starts, and not by the middles of intervals, which may be seconds wide. True time has no such value, so its bounds must not overlap.
Every order is then proven, so leaving out a stamp that dates a start can only add doubt.

Leaving out a whole try is not so harmless. Widening the leaves of all tries to all time, once one has no time, would oblige every excerpt to hold them, and all that lies between.
The better way is a statement in the device's account for each retried event. [That was done](../bugs/verdicts/maker-leaves-out-a-first-try.md), and needed no new manifest.

The rows of a bundle follow from these rules, so its version rose to 5. The second verifier words version 4 by the old rule, and gives a caution where today's differs.

`first_drawn_history.py`, `second_drawn_history.py` and `third_drawn_history.py` in `tests/bugs/inquiry` each play a drawn history on daemons, and hold all the inquiry's answers against each other and the truth.
