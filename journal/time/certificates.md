# Groups, certificates and votes

A group is one fixed datum, and polls come before binding votes. Its time was renewed by signed certificates.

**Status:** Partly replaced: [lines and leases](lines-and-leases.md) took the certificates' place, and kept groups, polls and landmarks.

This is the design of version 0.1.

## Problem

All intervals in the mine must overlap at the instant of a heal, with no master, while any one device near the datum lies.
And each renewal must be invisible at p99: one bad half-second in each 30 s would be 1.7% of all answers.

## Decisions

**A group is one fixed datum.** Our first design let a chain of certificates change its members. Here any change of members
is a new group of higher rank, so failover, moving and merging are one mechanism: the better group spreads. The price is that the group's name changes
when the datum moves.

**One certificate, two sets of signatures.** A separate long lease for the mine and short certificates for the group would save votes,
but a dead group's lease must then be waited out at the full slew rate: about 100 s against 45.

**Renewals need no measurement.** With the same members, continuity is a comparison of counters in two certificates. The gap between
them is 40 ms. Only a change of group makes voters measure, and its gap is sized from the half-widths that they report in their votes (about 1.3 s in the reference mine).

**Polls before binding votes.** At a cold start, groups differ by up to a second. A voter that pledged to one would be unable to sign another for 40 minutes. So a group binds only
after a poll has reached a quorum. The same rule keeps the small side of a split from pledging at all, so it is synchronized as soon as it hears the other side.

**Prompt gossip, not beacons.** Against the sweep, news moves one hop a round: 20 s for 40 hops. Votes carried in beacons would need a
lead of 30 s, and a longer lead lets the members' lines part further. Separate frames cost about 0.07 to 0.15 frames a second.

## What failed

- *Everybody proposed at once.* Members were staggered by how late the renewal was. When the lead grew, all were late together, the endorsements split, and the
  group died. Each now counts from when it first saw the renewal due.
- *Rival successors split the voters.* A successor inherited its parent's quorum, and bound at once. Two founded in the same second each tied up part of the voters,
  and the mine was in holdover for 50 s. Inherited support now counts only for rank.
- *A member could never return.* It was barred from a group that it had left, to stop it endorsing twice. After a cut and a heal it stayed outside for ever, while the other three went on. It
  now remembers what it endorsed instead.
- *A lying founder could found one group twice*, with lines 2 ms apart, since only renewals were endorsed once. That was a wrong answer: one name, two time lines. It was found
  by reading the code. A charter now holds a digest of its first certificate.
- *A lying proposer could bend two lines*: a sound member's, which the others excused as the one fault, and then its own. Only a member seen to be failing is excused now.
- *The larger side won a merge even when the smaller had the anchor*, so the anchored side slewed away from true time and back, by 721 µs in `collapse.toml`. Being on true time now outranks size.

## Finding the middle

A datum in a corner doubles the bound. Climbing towards the deeper side stops at a false middle on the loop of `kestrel-deep.csv`, 16% worse than the portal, so each device learns its hops to a sample of
landmarks. With 128 landmarks, the single furthest, and a 12% margin, `congestion.toml` settled at a place whose limit was 72 µs, where the portal's is 61. It now uses 240, the mean of the furthest four, and 6%.

A move has a cost. The sweep turns to the new datum at once, while the old one is still in force for up to 42 s, and its bound grows by up to a factor of two in that time.
