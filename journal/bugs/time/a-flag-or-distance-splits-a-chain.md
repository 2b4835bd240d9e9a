# A flag, or distance, splits a chain of NTP servers

Found by an independent tester of the clients (a model).

**How it showed.** Three ways, on daemons. The middle anchor of a chain saw its source go 18 s fast first, and was flagged. The ends then counted as two feeds, and moved the era. Devices that heard only the ends anchored the whole mine 5 s wrong, with no fault at all. And a dead anchor kept two sound feeds one for good.

**Cause.** A flagged anchor's names joined nothing, a silent one's never expired, and each device knew only the anchors that it heard.

**Fix.** One rule replaces the first two: what a flagged or silent anchor said of a server stands until a sound anchor of that same server says otherwise. And an anchor that shares a source with another only through a third names its family in its beacon, in four more bytes.

Matching that name against servers too would let a liar join three sound feeds. So it matches only another anchor's name for a family.

Open as T960. An end whose middle has no anchor gives the same NTP replies as a server with a source of its own. Counting all servers below stratum 1 as one would unanchor most mines. Likewise a liar that names one sound server and another's upstream says just what a true middle anchor would.

**Test.** `FeedFamilies.*`, `time/flag_splits_a_chain_of_servers.py` and `time/chain_of_servers_splits_along_a_tunnel.py`.
