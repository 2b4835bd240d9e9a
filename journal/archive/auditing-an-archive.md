# Auditing and tracing from an archive

An audit takes two passes over each log, and a trace works bounds out again from links alone.

**Status:** Partly replaced: [segments](segments.md) took the place of a store for each issuer.

## Problem

An audit must check everything in memory that does not grow, on all cores, although the busiest device issues a ninth of all stamps
(40,357 of 362,385 in `collapse.toml`). A trace must work when the disks nearest the accident are gone.

## Choices

**One store for each issuer, in a device's own layout.** The same code then reads disks, archives and excerpts, threads share no file,
and a broken file costs one device's logs.

**Two passes over each log.** Links, checkpoints and receipts need the entries in order, but only hashes. Signatures and bounds cost far
more, and need no order, so they are dealt out in blocks. One pass for each log would have limited the speed-up to nine.

**Signatures are checked on the way in too.** Otherwise the first disk to be read could put a forged copy in a true entry's place.

**Short signatures are remembered.** One vote is in the records of the whole mine. The same 16 MB table took a simulation of 165 devices
with real signatures from 6 times real time on two threads to 17 on one.

**A trace uses links, not claims.** A trail holds only link timestamps, which is 2.6 MB a day, and bounds are worked out afresh,
narrowest first. That goes round a missing disk by itself, and no echo can enter.

## What failed

The archive first kept one receipt for each holder and entry, as a device does. In `restarts.toml`, collecting took 353,198 receipts and the audit
found 352,375: holders had signed twice for one entry, and one receipt had replaced the other. Now every one is kept.

## Lone stamps

With signed claims and certificates in every record, an archive of lone stamps cost 453 us a record: 32,500 a second for the 362,391 records of
`collapse.toml` as 4,100 processes. Evidence with no signatures in it, and trails written many to an entry, brought a busier but smaller mine to 190 us. That mine
also has far fewer trails for each stamp: just before the change of evidence it cost 220 us, 88% of it in libsodium, so much of the difference is the mine.

Checking only each entry's earliest receipt, and only the last signature of a run of entries, would save most of what is left. It was not done: an
audit would then pass rows that `trace` or a later reader refuses.

A profile of a later archive, with 4.3 signatures to a record, has 84% of the time in libsodium and 40 ms on one thread. OpenSSL 3.0 verifies no faster (88 us). Tables for
each key, or batches, would need curve arithmetic of our own, which is the wrong thing to rest evidence on.
