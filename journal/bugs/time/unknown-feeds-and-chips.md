# Four more places where unknown passed for known

All four are fixed. Two gave false UTC, and two gave false gaps across a pause. Found by an independent tester (a model), with real chrony and paused guests.

| how it showed | cause | fix |
| --- | --- | --- |
| One receiver behind a chain of three servers gave UTC to ±223 µs, a second out | The followers' anchors named the receiver, and the first named none. Those counted as different | A named feed is of one family with every unnamed NTP feed. So if one anchor names a source, all must |
| One server under two addresses, asked every 16 s, counted twice | Its fingerprint is when it last set its clock, which changed between the two anchors' polls | Anchors with slow polls ask at the same instants by the server's own time, and give no pulse before the first of those |
| Three of five guests had chips, and a pause of 20 s was left out | A neighbour with no chip counted as one whose chip had not leapt | A device whose chip has not leapt now says so, and silence is unknown. One with no chip goes by two neighbours' |
| Daemons that restarted while they waited for feeds to rule on a leap forgot it | The leap was already part of the saved note | Notes leave it out until the ruling, so the next start finds it again |

Telling "unknown" from "unmoved" alone would not have done for the third. The two with no chip would have run on, and the others would have taken their word for the time.
A bit in every beacon for "I have a chip" was the other way, and would cost air for good.

**Cost.** A mine whose anchors are given names one at a time is unanchored until two have different ones. An anchor with a slow poll gives its first pulse up to two polls later.

**What remains.** Anchors with different `poll_s` meet only at a common multiple, and count twice until then. Give such anchors one `source`.

**Test.** `FeedFamilies.TheEndsOfAChain*`, `LeapWatch.NeighboursWithNoChip*`, and in `time/`: `named_receiver_counts_beside_its_own_server.py`, `one_server_under_two_addresses.py`, `chipless_neighbours_hide_a_pause.py`, `restart_forgets_a_leap.py`.
