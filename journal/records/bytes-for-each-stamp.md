# Bytes for each stamp

Chained receipts and rounded evidence halved an uploaded stamp to 202 bytes, and raised capacity by a third.

## The problem

Once receipts travelled with their entries, an uploaded stamp took about 400 bytes. A gateway's tunnel then carried 15 witnessed stamps a second, and on one channel a fall took stamps that were minutes old.
A trial without receipts lost none, so the cure had to keep the witnesses and lose their bytes. Records must come back byte for byte, and nothing that an inquiry can prove may weaken.

## The floor

A lone stamp has three signatures and a digest, which is 224 bytes that cannot be compressed. Its counter and time need 7 more, each testimony about 7, and its bearings about 30: **275**.
In a batch of n, the holders' signatures can be shared, which gives 147 + 128 / n. The issuer's cannot, as each record is a COSE message of its own.

## Sharing the holders' signatures

| option | result |
| --- | --- |
| A receipt for a span, with bounds widened to hold all its entries | Not built. One slow copy would set the backdating limit of the whole span, and every reader of receipts would have to look at later entries |
| A holder signs for many logs at once, and uploads that itself | Not built. At one stamp in 16 s, a holder has 4 testimonies in 30 s, where one log has 3. Each then needs its entry's name, both journeys must end at one archive, and a buried holder takes its word with it |
| Half-aggregation of Ed25519 | Not built. It saves only half, a receipt would no longer verify alone, and libsodium lacks it |
| A Merkle tree over a span | Not built. Its proofs are shorter, but a batch that starts in the middle needs several hashes, and a chain needs one |
| **A hash chain of testimonies, signed at its end** | Chosen. The gateway rebuilds a whole receipt for each entry, so no bound is widened and nothing after the gateway changed |

A batch that starts inside a chain pays 32 bytes for each holder. If chains never ended, a lone stamp would cost 64 more than before. So the issuer asks for a link only while its last entry has yet to leave.
A run stays within one version of the roster, or a newly rotated key would sign for an entry that does not know it.

It costs 64 bytes of an issuer's disk for each linked entry, of about 600. A rebuilt receipt has up to 512 bytes of digests, which repeat from one to the next.

## Lean evidence

The plan was a new format, with the neighbours' names moved to the journal. That was not needed. The issuer rounds each bearing outward to a grid, and writes it in the old format.
Only the air has the short form, so neither verifier changed, and a record still names whom it relied on.

- The grid is a 512th of the answer's width, so it suits any radio. A baseline's is 32 times coarser, as it only gives a rate.
- Steps from the last entry help little, as most devices stamp rarely. The datum is a better guess: each member's line, run backward from the stamp's time, foretells its ruler to a few microseconds.
- An edge then takes 9 bits, a width 10, and a whole baseline 20. The best order for each code, found by tallying two mines, would save under 2 bytes a bearing.

## What each gained

`gateway-tunnel.toml`, seed 1. The quiet run has an anchor, and so a second bearing. Bytes are of an uploaded entry.

| | 2 stamps a second: bytes | 24: bytes | witnessed a second |
| --- | --- | --- | --- |
| before | not measured | about 400 | 15.4 |
| testimonies as steps from the stamp's own bounds; batches filled by true size | 399 | 343 | 17.3 |
| that and chains | | 294 | 19.4 |
| that and lean bearings | | 253 | 17.0 |
| all | 273 | 202 | 21.0 |

Evidence fell from 83 bytes to 33, or from 133 to 52 with an anchor. An entry on its way to a holder fell from 240 bytes to 157, which is two pieces instead of three. One piece is out of reach, as signature and digest take 96 of its 107 bytes.
The quiet run's p99 half-width was 59.0 us without lean bearings or chains, and 60.0 with them; its p99 current fell from 1.70 mA to 1.49.

The wrong guess was that capacity would follow bytes. They halved, and it rose by a third. The gateway then took only 3.8 kB a second: senders shared the air equally, whatever their backlog.

## Readings and urgency

Both are signed fields of a stamp. The digest stays in the record, so that `find`, retry keys and `--event` treat all stamps alike, but disks and the air leave it out.
Data of exactly 32 bytes has a code of its own, as a length would have made it dearer than a digest.

An alarm past its ration is issued, not refused: the event matters more than its speed. A client waits for delivery by asking again, which needs no state in the device and outlasts a restart.

No other fact was found missing. A log's closing is already a signed head. [V81](../bugs/verdicts/v81-clearing-that-was-never-logged.md) concerns only journals that are already written, and
[V108](../bugs/verdicts/v108-lone-stamp-gets-only-an-estimate.md) a step that no device can observe.

## What the signatures cost

A district's median device was seen to spend 0.14 mA on cryptography, and the chains were suspected. Counted by call site from 300 s to 480 s, with a blast, the mean device spent 0.011 mA on checking entries, 0.006 on receipts,
0.004 on votes, 0.003 on adverts and 0.004 on signing. With hashing, the median was 0.046. So the records were not the cause. Landmark maps are the next suspect, and were not counted.
