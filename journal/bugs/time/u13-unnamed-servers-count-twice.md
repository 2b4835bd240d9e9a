# U13: Two servers with one source count as two feeds

Fixed: NTP feeds are independent only if their anchors name different receivers. Found by a reader of the code (a model).

**How it showed.** Two anchors whose servers both said `GPS` at stratum 1 gave UTC, though they might be one server that dates each reply afresh, or two on one antenna.

**Cause.** Servers were taken to differ until they were seen to be one. [Earlier fixes](unknown-feeds-and-chips.md) had added ways of seeing that, and no reply can show an antenna.

**Fix.** A feed with no `source` is of one family with every other NTP feed. The ways of seeing are kept, as they catch a name that is false.

Two anchors that have counted as one go on doing so for ten minutes. A new name now ends that, as a new server does.

**Cost.** A mine with two plain GPS servers has no UTC until both anchors have a `source`. `status` says so. Pulses from a socket are still taken to have a receiver of their own.

**Test.** `FeedFamilies.ServersCountTwiceOnlyOnce*`.
