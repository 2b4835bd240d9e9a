# The store's layout, and what it does about damage

A store is SQLite with a rollback journal and page checksums, at seven times the flash writes of the log that lost rows.

## Problem

The device sees its disk as an ordered map. Most commits hold one or two rows, the disk is often flash, and after an
accident the files are evidence. Version 0.1 was plain SQLite, where one bit in the write-ahead log's header lost every record.

Version 0.2 put a hand-written commit log in front of SQLite, to save flash, and a hand-written reader of pages behind it. They lost records:

- With the log's first blocks wiped, an old lap was replayed over newer rows.
- A read error was taken for damage, and the log then deleted: one passing error lost 100 rows of 100.
- Salvage tried every offset of a page, and took bytes inside a value for a row.
- Stamps were issued into files that had been deleted.
- One bit in an index page hid all the records of a lone device.

## Options

`experiments/store-layout/compare.cpp` makes six commits with a restart, once for each read, write or sync, with a fault at that
call. Cells are trials that lost a row / trials, with the silent ones in brackets. "At rest" is 300 trials (seed 1) on a killed store of 200 rows,
and gives the mean rows lost. Times are medians on a busy virtual machine's ext4.

| | commit log + SQLite (0.2) | bare SQLite, WAL | append-only file | **SQLite, journal, page sums** |
| --- | --- | --- | --- | --- |
| power cut | 0/122 | 0/116 | 0/15 | 0/179 |
| reads fail for a while | 19/301 | 0/33 | 0/4 | 0/43 |
| a read flips a bit | 6/301 | 23/33 (20) | 0/4 | 0/43 |
| a write fails | 0/81 | 2/96 (2) | 0/7 | 0/136 |
| a write flips a bit | 7/81 | 80/96 (80) | 0/7 | 0/136 |
| a sync fails | 0/41 | 7/20 (7) | 0/8 | 0/43 |
| a write is lost | 11/81 (2) | 79/96 (79) | 7/7 (2) | 6/136 (2) |
| a write is garbled | 10/81 | 81/96 (80) | 7/7 (2) | 6/136 |
| at rest, a bit flips | 0.12 | 48 (282) | 0 | 0 |
| at rest, a block is wiped | 1.4 (3) | 52 (285) | 1.0 (4) | 4.2 |
| flash for a commit of 750 B | 6.2 KB | 20 KB | 4.1 KB | 45 KB |
| syncs, and time | 1.06, 0.16 ms | 1.04, 0.32 ms | 1, 0.27 ms | 4, 1.25 ms |
| read at a start, with 400,000 rows | 0.6 MB | its log | 256 MB | under 0.1 MB |

A write-ahead log ends at its first bad byte, without a word, and for a long time it is the only copy of the newest rows. That rules out bare SQLite.

The append-only file is the best on flash and time, and as safe. It lost on what the prototype leaves out. A device lends up to 2 GiB, which is
some three million rows: all read before the device can tell the time, and an index of a few hundred MB (estimated, at 130 B a key). Freeing
space needs compaction, on a full disk too. All that would be ours to get right, and SQLite would stay for archives and old stores.

So SQLite does the ordering, the atomic commit, the recovery and the freeing. With a rollback journal, an acknowledged row is in
the one file, and no log is ever its only copy. What SQLite lacks is a check on its own pages, so a file layer adds one, as its `cksumvfs` does.
Trying all 32,768 flips against a 64-bit sum mends one bit.

**The price is seven times the flash, where twice was the hope.** An idle daemon went from 3.5 to 6.5 MB a day to 24 to 30. A commit changes about three pages. Each goes to the journal and to the file, and
the journal's header is written three times. `psow=1` or `synchronous=NORMAL` would save some of that by trusting the disk more, and were not taken.
`layouts.py` shows that no page size helps: with `psow=0` every layout logs 18 to 30 KB even in WAL mode.
If flash or sync time ever limits a real device, the append-only file is the design to finish.

The code shrank less than expected, from 1,808 lines to about 1,670. Only some 900 run on a sound store. The rest salvage damaged files and read old ones.

## What the trials found in the new design

- SQLite took one bad read of a 0.1 write-ahead log for its end, and the upgrade then dropped the rest: 58 trials. The layer now reads twice whatever has no sum of ours.
- Upgrading in place wrote to a file without sums, where a flipped bit cost a row. The old files now stay as they are until a copy is complete.
- One lost write left a copy whose header knew of no table. It passed `integrity_check` as an empty store, and replaced the old one.
- Two failed reads after a power cut looked like damage, and the half-written file was salvaged past the journal that would have mended it. A rollback now comes first.
- A store that was both damaged and full failed its check at every opening, so it could not be freed.
- The lab's kills had never dropped a write to the old commit log, which went around SQLite's file layer. Now that they drop unsynced commits, the drill
  found a retry key with two stamps: the entry had reached neighbours before its own sync. Copies now wait for the sync.

Thought through, not found by trial: after a failed sync or a kill, the journal's header may be wiped only in memory. So each opening wipes and syncs it again.

Three virtual machines then each ran a lone daemon under four stamping clients, and lost power 30 times. Eight cuts fell inside a commit, and one store
began under 0.2. All 15,774 stamps that were issued came back unchanged, and no damage was reported.

## Damage

- What looks like damage is first tried again from a fresh cache. A sector counts as bad only if it fails four times while another part of the file reads.
- Salvage still reads cells by hand, as Debian's SQLite has no recovery extension, and SQL needs a sound header and schema. It takes only the
  cells that a page lists. A ghost row now needs a damaged pointer that lands on planted bytes.
- A bad row reads as absent. An error would fail the same read at every start, whereas absence is an old disk, which devices mend from their neighbours.
- A lost write leaves an old page with a good sum. Only `integrity_check` sees that, so the daemon runs it at the start on stores of up to 32 MiB.
- A flip in `user_version` once passed for a newer format. The version is written twice.
- Archives keep WAL mode and no page sums. They are written in large commits, each copied into the file at once, and other tools may write to them.

## A full disk

A reserve file that is deleted when needed can be taken by another program in that moment. So the reserve is the journal itself. An erase may touch
every page, so it is kept as long as the file, up to 8 MiB. New rows are refused while it cannot be.
