# One change of the roster's format

One packed codec carries zones, positions and links, at 27 bytes a device.

**Status:** Partly replaced: an old copy of the list is [now refused](../../docs/roster.md#the-spreadsheet) if it undoes a move.

## Problem

Zones, coordinates, surveyed links, covers, retirements, names and roles each say something of single devices, and some say it of all 20,000. Every byte crosses every radio,
and every device holds it, some on chips with a few hundred KB of memory. Version 0.4 spent 64 bytes on a place, and kept a node of a map on the heap for each.

## Options

For zones, positions and eight links on each of 20,000 devices:

| design | on the air | index in memory |
| --- | --- | --- |
| fixed items, as places are, and a node for each (worked out, not built) | about 2.5 MB | about 3 MB |
| packed items, and a range of devices for each update | 526 KiB, in 611 updates | 36 KiB |
| only a digest in the roster, and the table in a file beside it (not built) | 32 bytes | none |

The second is measured by `experiments/roster/roster_costs`, on a 64-bit host. Opening that roster takes 9 ms, against 4 ms with no such updates.
The third is smallest, but a gateway needs the zones for a GO and an auditor the links for a verdict. The file would need its own way to reach both, and could be missing or old.

## Choice

One codec serves every new change: a step in the device's number, the bytes shared with the last value, and the rest. Neighbours in a drive share a zone, and links written
relative to the device repeat along a tunnel, so the whole comes to 27 bytes a device, signatures included. The index holds only each update's lowest and highest device,
and a lookup parses the updates that could name it. Places use it too, which removed their nodes.

Changes 128 and up are passed over, so a later release can add facts that old devices carry without reading.

## Wrong guesses

- A role was first any flags at all. But whether a device moves picks the rating by which its evidence and trails are replayed, and an inquiry reads that from the newest roster.
  A change would have failed sound records, or tightened old bounds. So the format forbids it, and such a device takes a new key.
- Taking an anchor's role away looked harmless. By reading the daemon: it refuses to start with a feed and no such role, so the next power cut would have cost a visit. It now refuses only if it never had the role.

## The spreadsheet

Version 0.4 ignored any cell that said what the roster once had, so that an old list undid no correction. With parking and zones that ignores real edits: `yes` and then `no`,
or a device that goes back to its level. The missing fact is what the list said last time, so the authority's folder keeps that. The old rule serves where it is unknown.
The price is that an older copy of the list counts as an edit. Each change is printed.

A column `retired` ends a device. A missing row does not, as a filtered or half-saved list would then retire a level for good. The row of a unit that was replaced names the same device as its successor,
and marking that one retired is the natural thing to do, so only a row with a live key counts.
