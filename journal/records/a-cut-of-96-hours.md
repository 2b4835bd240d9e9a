# A cut of 96 hours

Two neighbours with disks of 16 GiB now hold ten stamps a second for 180 hours, where they held 39, and more neighbours fill together. A backlog drains no faster, flash writes still creep, and a daemon still writes 65 to 85 times what it stores for a lone stamp.

## The room was not there

The share of 1.25 GiB for one issuer was sized on simulated batteries, whose entries have four stamps each. Four real daemons at ten stamps a second gave each stamp an entry: 758 bytes on a holder, or 2.44 GiB in 96 hours. With 224 MiB of archived copies already there, the share lasted 39 hours.

| fault | options | chosen |
| --- | --- | --- |
| The share is too small | Raising it for all would let copies take a small disk from its own stamps, and one liar take it from the rest. Gathering stamps for a second would hold a client that awaits each to one a second | The limits grow with the disk, to half of it and at most fourfold |
| A disk under 1 GiB was kept full of archived copies, but for 20 MiB. That is 10 minutes of a cut | Dropping them during the cut would rest on an old word of the archives, which [has lost records before](ledger.md) | The reserve has no cap: about half the disk stays free |
| Two of three neighbours fill first, and the third's room then gives one copy | Holders could state their room, which costs air and trusts a liar | The issuer counts what it has given each, once the backlog is 320 MiB. No count falls, or a holder that keeps nothing would be given all |
| A device's own stamps fill its disk, and its alarms are refused | | The last 32nd, from 1 to 8 MiB, is for alarms |
| An index row with many ranges is saved seldom, so a start read the whole log again | | It reads only the entries that the row lacks |
| Each start began the background check again, and a battery needs six days for a million entries | | A row says how far it has got |

Two wrong turns in the spreading. Avoiding a neighbour only when two others had less never used the third. And a neighbour that is a far holder too was counted twice, so it got half its share: the scaled test lost copies within 58 hours of a possible 67.

`long_cut_test.cpp` divides every limit, disk and cut by 2,048. A true 96 hours on seven batteries ran at 30 to 80 times real time, and was stopped after eight hours: the busy device grew by 13 MB an hour, and each of its three holders by 7.

## A true 96 hours

[`four-days.toml`](../../experiments/long-cuts/four-days.toml) ran to its end at `1d4d1ea7`, on seed 30961, in 89 minutes of one core. It has 16 batteries and a stamp a second in all, so it tries the length of the cut, and not the room.

| | |
| --- | --- |
| stamps issued with three copies; archived by the end | all 357,461; all |
| wrong intervals, or exposure that went unsaid | none |
| half-width at the end of the cut: mine-wide; p99 in the group throughout | 187 s; 24 µs |
| after the heal | 10 ms at 239 s, and tight at the next look, at 449 s |
| the backlog of 155,809 is archived: half; all | 47 minutes; 112 |
| new stamps meanwhile reach an archive: typical; slowest 1% | 3.6 s; 24 |
| new alarms meanwhile | about 1 s |
| the 96 alarms that had waited, one an hour from one device | 51 to 93 s after the heal, oldest first |

The backlog breaks promise 4, as was known. The late alarms were not known: none came in the first 50 s. That is not traced, and no short case shows it yet.

## The drain

In `refuge.toml` the busy device has 54,650 entries waiting at the heal. The guess was that entries, not stamps, take the air: so a battery whose backlog was half an hour old made one entry a second, unless its clients awaited each stamp. [That patch](../../experiments/long-cuts/one-entry-a-second.patch) lost.

| seed 9734 | as it is | one entry a second |
| --- | --- | --- |
| of 238,900 stamps, archived 115 minutes after the heal | 96.4% | 98.5% |
| half of them, minutes | 63 | 62 |
| a stamp's wait during the cut, p99 | 0.95 s | 1.45 s |
| the busiest device's current | 4.3 mA | 3.5 mA |

So the drain goes by stamps, at about 45 a second with the new ones. Two hops of 250 kbit/s carry some 11 kB a second, and a stamp adds about 48 bytes, so the air's limit is near 18 minutes. What holds the upload to a fifth of that was not found. Meanwhile new stamps reached an archive within 22 s after the first 45 minutes, and new alarms within 3 s.

In `sealed.toml` (seed 9732), half of 61,861 stamps were archived in 30 minutes and all in 86. Far holders had made them clear meanwhile. That is 12 a second besides the new ones, and 45 minutes would need 23. Nothing was tried there.

## Where a daemon's writes go

These are blocks of 4 KiB for each commit, from a trace of 201 on an issuer at ten stamps a second. It stores 881 bytes a stamp and writes 56,800. Its holders store 635 and write 54,100.

| | blocks |
| --- | --- |
| the store's pages: the index row, the last page of rows, the keys of entries and blobs, and growth | 5.0 |
| their old contents, in the journal | 5.8 |
| the journal's header, written three times | 3.0 |

A commit changes at least two pages, so this design's floor is eight blocks, or 37 to 52 times a lone stamp. Eight times needs under two blocks a commit, which only [the append-only file](../hosts/store-layout.md) gives. Saving the index row less often would save two blocks of 14. It was not done, as a holder would forget at a power cut that it answers for the last entries.

## What creeps

Twelve batteries and a vehicle were calm for 18 hours, at one stamp a second (seed 9742).

| in hours 2 and 18 | index rows written, kB | all rows | heap, kB |
| --- | --- | --- | --- |
| a quiet device | 130, 612 | 669, 1,117 | 373, 409 |
| a busy one | 558, 2,493 | 2,055, 3,975 | 415, 457 |
| the vehicle, which never leaves its holders in so small a mine | 488, 1,952 | 794, 2,340 | 436, 613 |

Only the index grows. An issuer changes holders every few minutes, and each change adds a range to its row and to theirs, until those entries are erased. A row of over 256 ranges is saved that many times more seldom, so the writes level off near 1.5 KB a change. That is little beside a daemon's 54 KB a commit, but would matter on bare flash. The cure is a second row for the recent ranges alone. It has not been built.
