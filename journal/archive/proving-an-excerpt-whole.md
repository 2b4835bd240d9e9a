# Proving that an excerpt is whole

Each device's hash tree carries the hull of its times, which proves that nothing in a span was left out.

## Problem

An excerpt with 21 of its 283 records left in it audited as SOUND. Hash links show a hole between two entries, but not a missing end, and
not a missing log. Dropping the accusations would clear a faulty device in the same way.

## Options

None but the last was built; the sizes of the others are worked out, for an archive of 119,616 records and 419,341 entries and receipts.

| option | why not |
| --- | --- |
| Add each log's entry on either side of the span | It rests on the issuers alone, which is attractive. But a log is only roughly in order of time, a buried log has no later entry, and nothing shows that a log exists |
| Sign the excerpt with the archive's key | Its maker holds that key. It also cannot be countersigned before anybody knows which span will matter |
| List every item with its time in the manifest | 21 MB in every excerpt, growing with the archive |
| A hash tree for each device, whose nodes carry the hull of their times | Chosen. One second's excerpt is 2.4 MB in all, with the whole mine's trails around it |

A cut-off branch shows by its own hull that nothing beneath it belongs in the span. A flag in each node makes accusations belong in every excerpt.

The root is the SHA-256 of a text file, so `openssl ts -verify -data manifest` checks a countersignature with nothing of ours.

## What it does not prove

Whoever seals an archive can first remove a log. The list of sources, with digests that `sha256sum` can check against the disks, is the answer to that.

An excerpt cannot show by itself that an entry is backdated, as the entry that gives it away may lie outside the span. So the manifest carries the
findings too, and the root binds them.

## A growing archive

Recomputing the root does not check an old seal, since receipts arrive late for old entries. Each seal keeps its leaves, 50 bytes each, and the audit
looks for every one.

One lock on the whole archive would stop a gateway for as long as an audit runs. Each device's volume has its own, held while it is open.

## The pages are evidence too

The first verifier checked the timeline's data. A forger could still edit the script that draws it, or widen the stated span, and get VERIFIED.
Drawing the page again in Python would have meant two copies of it, so the verifier knows the digest of each page without its data.

With findings in the manifest, rewording one message changed the root of an untouched archive, and so lost its countersignature. An excerpt
now takes the sealed manifest whenever the items are the same.
