# A source counts twice until all its names are known

Found by the case `time/chain_of_servers_counts_as_two_feeds.py`, in one run of three. An independent tester of the time's fixes (a model) had named the last two as leads.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Bounds on UTC were 4.9 s out | A device heard the two ends of a chain of servers before its middle. The loss of the middle anchor did the same, as an independent tester of the core (a model) showed | A feed whose server follows another counts only 11 s after it is first heard. A silent anchor's names are kept until the device restarts | `time/dead_anchor_splits_a_chain_of_servers.py`, `FeedFamilies.TheEndsOfAChain*` |
| A server with its own receiver counts once for each of its addresses | It has no upstream to share | It is also named by when it last set its clock. Anchors that met in that stay joined for ten minutes | `FeedFamilies.AServerUnderTwo*`, `NtpLineage.*` |
| One that is followed over IPv6 counts twice | Its followers name it by a digest of its address | So does its anchor | `NtpLineage.*` |

`FeedFamilies` now owns all of this, for the survey and the watch for pauses.

NTP shows no more. A chain whose middle server no anchor asks, or a server that gives only round instants, answers just as two servers would. To count every such pair once would unanchor most mines that use NTP.

## Cost

Such feeds anchor 11 s later after a start.
