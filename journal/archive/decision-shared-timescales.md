# Comparing times only on a scale that they share

Two times are compared only on a scale that both have, and the answer may be unknown.

Flags, findings and the dates of keys were all compared as bare numbers, whether those were mesh time, true time or a group's time. After a blackout, or
with no feed, these are minutes or days apart.

A `When` holds an interval for each scale that is known, and `meet` gives yes, no or unknown. A spell lies on its accuser's counter, and that accuser's
trails date it on every scale that it ever had in that start. A stamp is held against it on a scale that it states; failing that, on one that its own
start's other answers give it.

If they still share none, doubting the stamp would bring back the doubt of a whole history, and clearing it would pass wrong stamps. So it is in doubt if
the accuser's trails have a link to its start, or if nothing dates it.

A faulty device's own time may be far out, which is why the stated scale comes before the carried one, and the first receipt widens it.

At first any start that the accuser had ever heard counted. Seed 223 of the seeded mines showed that to be too wide: an accuser that had taken up a new era
just before its neighbour did put that neighbour's whole earlier start in doubt. Now only the links around the spell count, and across eras only the ends of a start.
