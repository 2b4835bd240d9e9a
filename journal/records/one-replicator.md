# One replicator, one forwarder

Entries move by one exchange and one forwarder, and nothing is erased without asking the archives again.

## Problem

At `56562c3` entries moved in five ways: to holders, to a far holder, back to an issuer, between holders, and up to a gateway. There were three routers, and each way had its own pieces,
retries and share of the air. Each also kept its own idea of who had what, and that is where records were lost:

- An archive put back from a backup was never refilled. Devices kept its old word on their disks, and erased the last copy on the strength of it.
- An issuer with a new disk counted on holders that had lost theirs too.
- A retry key gave a second stamp after a lost or full disk, as only the issuer's index knew the key.

## Decisions

**One exchange.** A request names a log and carries some of its entries, or none. The answer is the other side's statement of what it has of that log now, with a MAC over the request's hash.
A holder, a far holder, an archive and an issuer that restores itself differ only in what they accept. As every answer restates the whole holding, a loss shows in the next one.
The exception is a new entry on its way to a near holder. There the signed receipt is the whole answer, in one frame.

**Nothing on disk allows erasing.** We could have verified stored proofs at start. But a true proof can be stale, which was the fault. So a device erases only after asking the archives again,
and they read the entries again before they answer. The price is that a full device with no gateway in reach erases nothing, unless a collector has signed.
Signed proofs from gateways went with this, and 64 bytes from each answer.

**Retry keys travel in the entry**, as a signed note, so they come back with it. A key's row outlasts its erased entry. We first erased both together, and a full disk gave a second stamp
while two neighbours still held the first.

**Old stores.** The index is rebuilt from the entries whenever it is old, missing or miscounted. So there is no reader for old index rows, and damage takes the same path as an upgrade.

**One forwarder.** A packet goes along a path, inward or away. Packets for the same next hop share a message. Pieces, retries and classes belong to [the MAC](../air/one-owner-of-the-air.md).

## What was measured

A lone entry is 202 to 240 bytes on its way to a holder, and about 380 on its way up, with its receipts. Unless a row says otherwise it is from one tunnel of 101 sleeping devices on 16 channels,
at 8 stamps a second, with seed 1. The MAC changed under these runs, so compare only within a row.

| question | chosen | rejected |
| --- | --- | --- |
| How does a source learn of a crowd? | Relays mark requests, and the window shrinks once a round trip: 98% archived | By the round trip alone: 76%. A long path looks like a queue |
| Should a relay wait for company? | No: 97% | Waits of 0.7 to 1.5 s: 93% and 84% |
| Should parallel relays share the load? | No | No gain |
| Ask a third holder when one is slow? | Only when it alone is slow: 3.3 to 4 s at p99 in a blast | Always: 7.8 s. The extra asks slow the first |
| When does a device report its health? | At its turn by the mine's clock: 559 messages in 180 s | Timed from the advert's arrival: 1,260 to 1,880. Adverts wait in queues, so turns crossed and reports did not merge |
| What gives way on one crowded channel? | Slow receipts make entries larger and pause other copies: 0 to 58 of 3,087 stamps not issued | Strict classes alone: 1,456. A class orders one device's queue, but not its neighbours' |
| Far copies while a backlog drains? | They rest: 716 s at p99 after a long outage | Beside the uploads: 1,203 s |

## What one gateway can take

One gateway amid 51 devices on 16 channels, asked for 12 stamps a second. Runs that differ in nothing important vary by about five points.

| change | archived by the end |
| --- | --- |
| bursts of 8 frames for bulk, and a rest after each | 51% |
| bursts of 24 | 60% |
| bursts of 32, no rest, a busy gateway gathers its answers for up to 1 s, and a busy issuer seals less often. **Chosen** | 69% |
| the same, with batches of 24 frames for 12 | 69%, but `sleepers.toml` fell from 97% to 72% on one seed of two |
| much the same, and uploads leave out their receipts | 91% |

The last row is the only large gain, as receipts are nearly half of a small entry. We did not take it, since an inquiry needs the receipts and devices erase what is archived.
Sending them later, and erasing nothing before then, has not been tried.

Past capacity the rate of stamps does not fall. `experiments/copying/overload.toml` issues 59, 190, 261 and 356 a second when asked for 60, 200, 360 and 1,600, as entries grow.
Its answers stay within 41 us.

## Wrong guesses

- We let a restarted device conclude after 4 s that it had no neighbours. On 16 channels it takes up to 6 s to hear the first, and it issued stamps with one copy. It now listens for 32 s.
- `working-district.toml` archived 71%, and nearly all the late stamps came from six busy devices. We blamed their pauses, which each slow receipt renewed, and stopped one pause following another.
  It gave 61% in a shorter run. A trace of one gateway showed the cause: it was taking all that it could, about 2.2 kB a second.
- We blamed our own retries when sleepers beside a gateway delivered 0 of 240 messages. They were missing the acknowledgement of a neighbour on mains, which comes sooner.
