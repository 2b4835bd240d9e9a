# What a record signs

One COSE signature covers a whole batch with its evidence, and only the choice of stamp is unsigned.

## Problem

A record must verify by itself, and its evidence is 2 to 3 KB: a certificate of 1,529 bytes and one or two fixes of
400 to 830. Stored whole, ten stamps a second would take five times the 600 bytes allowed for each, and every stamp would
take 20 ms of air. Stamps close in time must share a signature, yet each needs a COSE_Sign1 message of its own.

## Options

These were weighed, not built.

| option | against it |
| --- | --- |
| Sign a Merkle root, and put the stamp and its path in the unprotected header | A COSE library would vouch for the root alone, and accept a record whose answer had been changed. |
| Sign the digests of the parts, and carry the parts unprotected | The same, for four fifths of the bytes. |
| Sign the whole batch with its evidence, and choose the stamp in the unprotected header | A record shows the digests of the other stamps in its batch, and holders must hash 3 KB. |

We took the last. Only the choice of stamp is unsigned. It is stated twice, so a flipped bit cannot turn one good record
into another: the test flips every bit. Disks and radios carry a packed form of about 226 bytes that names the parts
by tag, and the payload is rebuilt from it.

`@auth0/cose` 1.0.2 accepted a record and refused one with a flipped bit. Go's `sumdb/note` did the same for a checkpoint.

Each start begins new logs, named by a random boot. One log across starts would fork whenever a device with an old disk
stamped before it had heard a neighbour. Trails have a log of their own, as they are not copied and would leave gaps in
the holders' view of the stamps.

## Bytes on disk

Measured as processes: 21 devices, one of them stamping 10 times a second, for about 300 s at ten times real speed. The
figure is the size of its SQLite file for each stamp. At that speed the disk looks slow and more stamps share an entry,
which flatters the second row more; [records.md](../../docs/records.md) has the figure at a lower speed.

| | no anchor | anchor live |
| --- | --- | --- |
| newest evidence for each stamp, receipts kept each second | about 600 | about 710 |
| evidence reused for up to 3 s, receipts kept each 2 s | about 350 | about 470 |

We had counted keys and values, 400 to 485 bytes, and thought the target met. SQLite added half as much again, mostly
as unused room in its 1 KB pages. Reusing evidence had by then been built to relieve blasts and thrown away, as it gained
only 8% there (419 to 387 ms at p99). It came back for the disk.

200 bytes is out of reach in this layout: the digest, signature and link of a lone stamp are 128 bytes before any key or
evidence. Rewriting each finished block as one row without its links might come near it.

Deflating the second fix against the first left about 120 of 500 to 680 bytes in 6 of 14 samples, and saved a quarter at
most in the rest. It was not built.
