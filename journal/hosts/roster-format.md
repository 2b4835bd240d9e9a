# The roster as a mapped file with a chain of updates

The roster is a mapped list with hash-linked updates, and opens in about 5 ms for 20,000 devices.

**Status:** Partly replaced: [covers](../archive/revocation-by-covers.md) took the place of a revocation's date.

## Problem

Every device needs every other's public key, since a certificate carries votes from anywhere in the mine. With 20,000 devices
and thousands of processes on one host, a parsed copy in each process is most of its memory. An auditor needs each old version
too, and an update must fit the radio.

## Options

Measured by `experiments/roster/costs.cpp` (target `roster_costs`): 20,000 devices, least of five opens, warm page cache, on a
shared 32-core virtual machine.

| design | time to open | private heap |
| --- | --- | --- |
| fixed 64-byte entries, read in place from a mapped file | 4.4 ms | under 1 KiB |
| the same, parsed into a vector | 4.8 ms | 1,406 KiB |
| all but 8 enrolled later, by 1,666 updates; last signature checked | 5.4 ms | 112 KiB |
| the same, every signature checked | 95.2 ms | 112 KiB |

Not built: a whole signed roster for each version, which is 1.28 MB on the air for one revocation; and a Merkle root with a proof
beside each signature, which adds 15 digests to statements that have a few hundred bytes in all.

## Choice

A mapped founding list, then hash-linked updates in the same file. Each link covers the signature before it, so only the last one
needs checking. The index over updates is shared by all versions, so asking for version N is constant time.

Parsing turned out to cost almost no time, as hashing the file dominates either way. Memory is the whole case for mapping. Its
price is that nobody may overwrite the file in place, so every writer renames.

## What a revoked key can still do

Signatures carry no trustworthy time, so a thief can name the version before the revocation. Three rules were considered:

- Refuse everything that a revoked key ever signed. That loses the records of the device nearest an accident, once it is written off.
- Trust whatever version the record names. Then a revocation means nothing to an auditor.
- Hold the record's interval against an effective time that the authority states. A thief must then backdate, which neighbours'
  receipts and archives expose. This was chosen, and every earlier record of a revoked key verifies with a caution.

A time limit on the keys inside *evidence* was dropped before it was built. A sound device may hear of a revocation hours late, and
then signs, under the new version, a record that rests on the revoked neighbour's claim. Any limit would fail that record. So
evidence accepts every past key. The cost is that an issuer who is still in good standing, and also holds two ended keys, can
forge evidence; that is three faults, and outside the assumptions.
