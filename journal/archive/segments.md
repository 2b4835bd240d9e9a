# Segments

One open file takes every device's rows and is closed into segments, which took a gateway from 200 entries a second to about 3,000.

**Status:** Partly replaced: the open file is [a plain log](whole-commits.md), not SQLite.

## The problem

An archive had one SQLite store for each device. A gateway committed each lone entry to its own file: 130 to 200 a second, and 48 kB written for each. A store of 2 GB stopped all archiving
while it was checked. Nothing said what had arrived since when, nothing could be retired, and a copy of a running archive could be torn.

## What was built

One open file takes every device's rows in group commits, keyed by their count. At 8 MB it is sorted into a segment, and sixteen segments are merged into one, so a row is written about four times. A gateway merges 128 at once, and writes it three times.
`add`, `holding` and `snapshot` are the ways in. [formats-archive.md](../../docs/formats-archive.md#segments) has the bytes.

| question | choice | instead of | because |
| --- | --- | --- | --- |
| the open file's key | the count | the log and place | A commit for 200 devices would touch 200 pages. Each reader indexes 8 MB in memory instead |
| its journal | none that a reader needs | WAL | WAL needs shared memory, which shares and read-only disks lack, and a copy of it is two files. Rows are only appended and have checksums, so a torn commit is rolled forward |
| its kind | SQLite | a plain file | The stores' salvage and checksums serve it too. A plain file would have been a little simpler |
| which segments count | their names, and what each replaces | a list of them | A list is one more file that a copy can take at the wrong time. A hole in the counts shows a lost one |
| a segment's rows | compressed packs of 8 kB | a row each, with shared blobs and twins | A bad page costs only its pack, so no twins are needed |
| a cursor | a count and the commit's salt | a count | A restored archive reaches the same count with other rows |
| what tells of a lost segment | its list, in another file; and at a gateway, `heads/` | the list alone | That was tried. An older backup that is copied over the segments then hides which stamps were lost |
| Zstandard in the second verifier | `ctypes` | a Python package | An outsider would have had to install it |

The order of arrival is kept through closing and merging, so a follower's cursor never expires.

## What it costs

- A writer that is paused holds up every device, where it once held up one.
- A bad page costs a whole pack. [They were later doubled in segments](cost-at-any-age.md#disk), for the disk that it saves.

[catalogue.md](catalogue.md) has the figures.
