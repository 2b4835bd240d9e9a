# What an archive says that it has

An archive states which receipts it lacks and a digest of its entries, so that a lost receipt or a fork shows.

**Status:** Partly replaced: trails [no longer wait in memory](trails-across-a-power-cut.md).

## Problem

An archive answered with two sets: the places that it holds, and those that lack two receipts which date them. Two pairs of histories looked alike in that.

- An entry with its one receipt, and the same after the archive had lost that receipt (R167).
- The holder's entry, and another that a faulty issuer had signed for the same place. A holder that needed room erased the only evidence of the fork.

## Receipts

A digest of each range's receipts was the first idea. But an archive rightly has receipts that the asker lacks, so the asker cannot work the digest out, and can only compare it with the last.
Each lost answer then looks like a loss, and a resend in several batches restarts itself.

Instead an entry earns four marks: one for each of two holders, and one for each of two that date it. The answer has a set for each number lacked, and the asker remembers what was
lacked when it had sent all that it has. Anything worse is owed again. The sets are nested, so a sound log still costs one byte.

## Forks

Before it erases, a device names its places, and each archive answers with a digest of their signatures under a fresh nonce. Sending a short hash of each entry would have cost 2 KB a block; this costs 8 bytes.
On a mismatch the holder cannot tell which entry differs, so it sends the block's once, and keeps them. They count against their issuer's own quota.

A collector's acknowledgement names only a range, so **a holder that `collect --free` reaches can still erase a fork** (R168). A hash of the range's last entry would not do, as a holder has
scattered entries and cannot follow the chain. It needs a root in the acknowledgement, and proofs that the issuer keeps after it has erased.

## Power cuts

Receipts and checkpoints waited up to 150 s to share a write, and now wait 2 s. That costs an issuer a second write for a lone stamp.

**Trails still wait up to two minutes** (R169). Six of them share one entry and most of their bytes, and journals are a fifth of all uploads, so an entry for each would take much air.
Saving an entry provisionally and finishing it at the next start would fork the journal of a disk that was put back from a backup. The cure is to save the trails unsigned, and have the
next start's journal carry them, which both verifiers must first accept.

## One copy after a heal

No rule can tell a healed cut from a cut before the next beacon (R83), and the count of copies was true. `stamp --min-copies` lets a client choose to wait.
