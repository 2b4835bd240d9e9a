# The store's layout, and what it does about damage

## Problem

The device sees its disk as an ordered map. Values run from a few bytes to several KB, most commits hold one or two
rows, and the disk is often flash. So both the bytes kept and the bytes written for each commit count.

## Options

`experiments/store-layout/layouts.py` commits 1,000 rows one at a time, each with a small index row. Cells are bytes
kept for each row / bytes logged for each commit, by the value's mean size. These are with SQLite's default, `psow=1`.

| layout | page | 200 B | 1200 B | 2500 B | 5000 B |
| --- | --- | --- | --- | --- | --- |
| row ids | 1024 | 414 / 5389 | 1439 / 7094 | 2868 / 8666 | 5370 / 11216 |
| row ids | 2048 | 378 / 8288 | 2129 / 11657 | 2809 / 12390 | 5539 / 15187 |
| row ids | 4096 | 380 / 14284 | 1523 / 16595 | 4182 / 21745 | 5468 / 23088 |
| no row ids | 1024 | 784 / 6648 | 1726 / 7725 | 3038 / 9012 | 5544 / 11504 |
| no row ids | 2048 | 346 / 9276 | 2412 / 13215 | 3504 / 14439 | 5976 / 16660 |
| no row ids | 4096 | 339 / 14106 | 4653 / 24831 | 4755 / 24670 | 6832 / 27220 |

## Choice

Row ids and 1 KB pages. `WITHOUT ROWID` is the usual advice for a key-value table, but it spills a value of over a
quarter of a page onto a page of its own: 4,653 bytes for 1,200. We began with the default 4 KB pages, expecting small
ones to waste space. They cost 9% more for the smallest rows, less for the others, and log under half the bytes.

That saving did not last. It relied on a cut write sparing the rest of its sector, which
[spec-review.md](spec-review.md) would not assume. With `psow=0`, 1 KB pages log 20,562, 24,716, 27,058 and 29,606 bytes, and
4 KB pages 18,404, 20,719, 25,861 and 27,196. The small pages stay, as they keep larger rows in less.

The log is folded into the file at 512 KB, after results have been handed on. SQLite's default of 1,000 pages does it
inside a commit, and with 4 KB pages would leave 16 GB of logs in a lab of 4,000 devices.

## Damage

SQLite has no checksums in its main file, so a flipped bit in the saved floor would be believed. Each row carries one.
A bad row reads as absent. An error would fail the same read at every start, whereas absence is an old disk, which
devices already mend from their neighbours.

SQLite takes the first bad page in its log for the end, so damage in the middle silently drops acknowledged commits. A
torn tail leaves at most one commit mark past that point. The store counts them, and reports more as damage.

The test that flips random header bits found one fault: a flip in `user_version` passed for a newer format, and the
store refused to open for good. The version is now written twice, and counts as newer only if both agree.
