# Whose word an order is

An order is kept, and graded by whether it holds even if an issuer lied.

**Status:** A row no longer inherits orders: see [orders without a chain](orders-without-a-chain.md). The rest stands.

## Problem

A device captured its counter, waited for a neighbour's shot, and stamped a file 40 s later at the captured reading. The file held the digest of the
shot's record, so it was surely written afterwards. `compare` said `before`, the audit said SOUND with no caution, and the bundle said that every order
was proven. All three were right if both issuers were honest, and none said so.

## Options

| rule | result |
| --- | --- |
| `cannot tell` unless neighbours held the earlier record before the later event | In the blast of `examples/accident.toml`, 0 of 12 orders between neighbouring rows are left. In `one-tunnel.toml`, 11,020 of 12,406 |
| a caution on every such order | 1,386 cautions in that sound mine, among which the forged one is lost |
| a caution from 5 s, as `verify` gives with no archive | Not built. A blast on a sleeping radio already takes 2.6 s at p99, so a larger one would cross it |
| keep the order, grade it, and caution from 20 s (chosen) | No caution in `one-tunnel.toml`. The forged stamp has one. 20 s is the longest that a stamp waits for its copies |

The grade is made inside `compare`, from a second interval for each stamp: from the neighbours' earliest bound on its reading, to when two of them
held it. The same test of overlap is run on those. A stamp that is backdated by under 20 s gets the grade and no caution.

Nothing bounds a stamp that is made late, so a witnessed order is one of records, and is one of events only if the later issuer stamped at once.

## Which rows cannot be ordered

Filtered to one device, the page said "the records cannot tell" which was first for 71 of 161 devices of `one-tunnel.toml`. Each row knew only one row
that it followed, and a prefix of rows. Comparing again in the page's script would have been a third copy of the rules, and could not use notes.
Each row now lists the rows above that it does not follow. It inherits that list from the nearest row that it does follow, so a sound mine costs a few
comparisons a row. After 512 more, the rest are marked as not compared. The count is now 0 of 161, and the page grew from 2.2 to 3.7 MB.

Wrong guess: that a device's first event is in its top row. One stamped in a group that the mine never joined is listed last, and came first.
So each row also names a row of its own device that it follows, found in the order of the counter.
