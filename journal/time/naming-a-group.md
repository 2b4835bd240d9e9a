# Naming a group

Devices know a group by 128 bits, as a founder could find two groups with one name of 63.

**Status:** Partly replaced: [answers now show all 128](naming-timescales.md).

A group was known by 63 bits of its charter's digest. A founder chooses much of a charter, so about 2^32 digests find two with one name. Claims, lines, pledges and votes for the one would then count for the other.

| idea | why not |
| --- | --- |
| Leave the founder nothing to vary | its own boot is 64 free bits, and must be covered |
| A name built from the members' numbers and the birth | four numbers and a date do not fit 63 bits |
| Members add randomness after the founder has spoken | the liar can speak last, in both groups |
| Cover the long digest by the MAC, and never send it | a device could not open the beacon that brings it a new charter |
| 128 bits everywhere | changes records, receipts, trails, the shared page and the C interface |

So devices know a group by 128 bits. The usual beacon does not grow, as it only says "the same group as before", and the MAC covers all 128. Introductions and the first beacons in a new group are 8 bytes longer.
The second half also covers the parent's second half, so a charter in a record is unchanged.

Answers and records still show the first half. That leaves one harm: two such groups show the same `group`, and a user may compare their group intervals. No bound depends on the short name.
