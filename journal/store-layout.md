# The store's layout, and what it does about damage

## Problem

The device sees its disk as an ordered map. Most commits hold one or two rows, the disk is often flash, and after an
accident the files are evidence. Plain SQLite failed at all three:

- A commit wrote 20 to 40 KB, and an idle daemon 64 to 88 MB a day.
- One bit in the write-ahead log's header, or in the schema, lost every record, sometimes silently. So did 1,024 bytes cut from the file.
- On a full disk an erase needs log space too, so the disk could not be freed. A loan of 256 MiB was a file of 500 MB.

## What SQLite alone can do

`experiments/store-layout/layouts.py` commits 1,000 rows one at a time, each with a small index row. Cells are bytes
kept for each row / bytes logged for each commit, by the value's mean size, with SQLite's default of `psow=1`.

| layout | page | 200 B | 1200 B | 2500 B | 5000 B |
| --- | --- | --- | --- | --- | --- |
| row ids | 1024 | 414 / 5389 | 1439 / 7094 | 2868 / 8666 | 5370 / 11216 |
| row ids | 2048 | 378 / 8288 | 2129 / 11657 | 2809 / 12390 | 5539 / 15187 |
| row ids | 4096 | 380 / 14284 | 1523 / 16595 | 4182 / 21745 | 5468 / 23088 |
| no row ids | 1024 | 784 / 6648 | 1726 / 7725 | 3038 / 9012 | 5544 / 11504 |
| no row ids | 2048 | 346 / 9276 | 2412 / 13215 | 3504 / 14439 | 5976 / 16660 |
| no row ids | 4096 | 339 / 14106 | 4653 / 24831 | 4755 / 24670 | 6832 / 27220 |

Those figures trust a cut write to spare the rest of its sector, which [spec-review.md](spec-review.md) would not assume.
With `psow=0` every layout logs 18 to 30 KB. No setting gets near 5 KB, since a commit changes whole pages of a table and its index.

## Options

| option | for | against |
| --- | --- | --- |
| Our own log of segments, with an index in memory | one write for each row, ever | 2 GiB of copies is millions of rows: hundreds of MB of index, a full read at each start, and a migration that needs twice the disk. Not built |
| **A small commit log in front of SQLite** | one 4 KB block a commit; old stores need no migration, as they are new ones with an empty log | each row is written about twice more when it is folded |

A commit never shares a block with another, so a torn write can harm nothing that was acknowledged. That makes one block the floor.
[formats-local.md](../docs/formats-local.md#the-store) has today's figures.

## Damage

- Each block has its own 64-bit sum, not a chained one. A bad block hides no later commit, and trying all 32,768 single flips mends one bit.
- The first block of a lap is an empty commit. Without it, a torn first write could leave the last lap with a hole in it, and replaying that would bring back old values.
- The old salvage asked SQLite for rows by id, so it needed a sound header and schema: exactly what had been lost. It now reads
  cells straight from the pages. Each row's checksum makes that safe. Pages on the free list are skipped, or erased records would return.
- A flipped count in an index page hides rows and gives no error. Only `integrity_check` sees it, so `collect` runs that first. The daemon does not: it would read the whole file at each start.
- A bad row reads as absent. An error would fail the same read at every start, whereas absence is an old disk, which devices mend from their neighbours.
- A flip in `user_version` once passed for a newer format, and the store refused to open for good. The version is written twice.

## A full disk

A reserve file that is deleted when needed can be taken by another program in that moment. So the reserve is the write-ahead log itself,
kept as 256 KiB of zeros, which SQLite reads as empty. That is not enough: a commit log full of new rows could not be folded, and the
erase could not get in behind them. So a write is accepted only after the database's file has had room set aside for it.
