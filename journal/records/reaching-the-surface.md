# Getting records and health to the surface

Signed adverts with a hash chain lead records and health to gateways, and the cable brings the second archive.

**Status:** Partly replaced: [one replicator](one-replicator.md) carries the records.

This describes the code up to `56562c3`.

## Problem

Copies stayed beside their issuer, somebody had to walk to 4,000 devices to collect or free them, and nobody above could
see a dead one. Any relay or gateway may lie, the beacon has no spare byte, and a mine with no gateways must pay nothing.
Today's figures are in [docs/gateways.md](../../docs/gateways.md#how-much-a-gateway-takes). The scenarios below are in `experiments/uplink`, and the lone gateway is `tests/gateways/trouble.toml`.

## Decisions

**A signed advert, with a hash chain for its hops.** With plain hop counts, one liar that says "1" draws in a whole level. With the
chain it gains at most one hop, for 8 bytes. The advert also wakes the uplink: until one is heard a device reads and sends nothing.

**Lanes, not reputations.** An issuer that gets no answer cannot tell which relay failed it, and blaming the next hop punishes the innocent all
along the way. So a retry names half of all devices to avoid, and the next the other half. Health has no answer at all, so it alternates each round.
The test that tries every position for the liar failed three times:

1. Where all of a device's parents are in the avoided half, both lanes took the same one. A lane now takes the second best there, and health goes to both.
2. After a step sideways, "second best" was the very relay just avoided.
3. A packet that had come sideways was merged with the device's own, and forced that down to its only parent, the liar.

**Acknowledgements from place 0.** Holders erase whole blocks, so one missed range would pin a block for ever. But a gateway holds only what came its way.
It may sign from 0 if it is shown two gateways' signatures for the start: of any two signers one is honest, and so by induction the start is safe.
Letting the issuer vouch to its holders would have been cheaper, and would have let it erase its own evidence.

**The second signature comes over the cable.** Sending everything twice by radio would double the load. Radio is the fallback, after five minutes.

**Health has a MAC, not a signature.** 64 bytes over the 28 hops to a lone gateway is 45 bytes a second by itself. The price is that gateways take each other's word on health.

**Gateways name the missing, and holders answer.** An issuer that is buried cannot send its last records, and its far holder cannot hear that it is gone.

| design | cost while all is well | why not |
| --- | --- | --- |
| holders send whatever they have not been told is archived | every record three more times, as they are told only once in 256 entries | |
| a holder asks about each log that has gone quiet | a round trip for each holder of each lone stamp | its gateway may not be the issuer's, and would want everything |
| a Bloom filter of the silent in each advert | 32 bytes an advert | a collapse that silences 1,000 fills it |
| **a list of the silent in the advert, named ever more rarely** | nothing | |

These were reckoned, and only the last was built. The gateway's answer to a holder is no acknowledgement: a lying holder could otherwise send entries without their
receipts, and so have the issuer skip them. We first took each entry from one holder, and real daemons showed the fault: the record arrived with one receipt, and no proof against backdating.

## What the measurements changed

| we saw | because | change | result |
| --- | --- | --- | --- |
| 27% of stamps archived in a busy tunnel | a lost advert sent devices to a gateway 36 hops away instead of 6, and each checkpoint was a packet of its own | adverts repeat until heard to go on; only timeouts change gateway; checkpoints ride in batches | 99%, helped by smaller evidence |
| `hot.toml`: new stamps waited up to 240 s after the outage, and 107 s even 400 s later | first in, first out, at little more than the rate of issue | the newest entries go ahead, once each, and the backlog's batches fill any gap | 16 s |
| the same with no far copies: the backlog was gone 400 s after the outage | far copies took half of the air for entries that two gateways had within seconds | two signatures excuse a far copy | |
| `sleepers.toml`: 12,800 packets of health where 3,600 were planned | a hop's turn was 0.4 s, and so was a transfer | the gateway states the depth, and the turn is 17.6 s over it | 6,700 |
| a lone gateway for 4,100 devices: 42 bytes a second | reports sent two ways were merged only if they met within one turn, so they multiplied | remember them for the round | 21 |
| `sleepers.toml` at 2 stamps a second: 100 to 200 false silences in 900 s | health queued behind records in the same few windows | on batteries, health is as urgent as a stamp, and records rest while its wave passes. Either alone left 30 to 145 | about 20 |

On a later protocol:

| we saw | because | change | result |
| --- | --- | --- | --- |
| that lone gateway: 25.6 bytes a second | a report was 15 bytes, most of them the same as its neighbour's | relays leave out the bytes that repeat; the MAC is still over the whole | 15.2 |
| half-width 156 us for a minute as the cables failed | the last gateway to fail drew the whole mine | wait a round before turning to a further one | 132 |
| `sleepers.toml`, even load of 4 stamps a second: 44% archived, fewer than at 2 a second | a round trip was timed from the repeat, so patience never grew, and 44% of arrivals were duplicates | time it from the first try | 75% |
| the same | a batch of 1,160 bytes held one entry, and its answer took as long | batches of 2,600, or of 4,000 | 96%, 98% |
| stamps still waited 1.0 s, against 0.56 s with no gateways | we guessed: records crowd them | four rests after each transfer in place of one; not kept | 0.97 s, and 85% archived |
| after an outage, 1,015 new stamps took over 20 s | we guessed: they wait behind short backlogs, and for their turn to start | the newest go ahead of 24 entries, not 128, and all start within 7 s, not 10; not kept | 1,188 |

Giving background transfers twice the air was the obvious cure for the backlog. It took p99 only from 326 s to 189 s, and cost 13 us of half-width.

## A wrong guess

We served HTTP from the daemon first. Debian's cpp-httplib brings OpenSSL, which raised every daemon's resident memory from 7 to 12 MB and its start by 3.5 ms,
whether or not it served anything. It is now a program of its own, which the daemon starts.
