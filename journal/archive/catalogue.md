# A question costs what its answer holds

An index in the user's cache took a timeline of ten seconds from 166 s of processor to 2.

## The problem

Every command read every log, and each seal stored every item's summary again. With 2.2 million stamps, a timeline of ten seconds took 166 s of CPU.

## Choices

| question | choice | instead of | because |
| --- | --- | --- | --- |
| where the index is | the user's cache | the archive | An archive comes from a party to the inquiry, and is often read-only. An index that leaves an entry out cannot be caught without reading everything |
| how verdicts are kept up | *bookmarks*: each pass's whole state at a place in a log, dropped if anything arrives before it | summaries for each segment, which merge | That would be a second statement of every rule. A bookmark resumes the only one |
| the Merkle log's leaves | seals | segments | Segments are merged, and hold a log's entries in any order. A seal lists the items whose summaries are new, so a late try or receipt needs no special case, and excerpts keep their format |
| small archives | no catalogue | always one | They are read in a second, and give the tests an oracle |
| what a retired segment leaves | its list, accusations, last journal entries and [remains](retention.md) | summaries of all items | An accusation bears on spans that its segment does not reach |

## How it was checked

`test_catalogue.py` grows an archive in a seeded order, with late items, power cuts and a liar. At each step every answer must be the same with a catalogue and with none, byte for byte.

On the two archives of the 0.4 sample, 1,010 stamps, the findings are those of the last build before segments. So are the timelines, but for gaps that links now narrow.

## Measured

These are the first figures. [The same cost at any age](cost-at-any-age.md) has what cured their misses.

`bench/grow.cpp` repeats 320 s of a district of 700 devices over 90 days, signing it all again. One device has 14% of the stamps. To save time, the largest was signed with a pool of 65,536 nonces, and catalogued in steps as it grew.
Times are CPU seconds on three cores of a shared machine, where one command's time varied by half. Questions show the least and most of three runs, on files that had lately been read.

| stamps | 0.2 million | 2 million | 20.2 million | memory there | required | 0.4, with 2.2 million of another mine |
| --- | --- | --- | --- | --- | --- | --- |
| one record | 0.06 | 0.06 | 0.06 to 0.08 | 42 MB | 0.2 | 44 |
| `timeline` of 10 s, 672 events | 1.4 to 1.8 | 1.4 to 2.0 | 2.5 to 3.0 | 147 MB | 3 | 166 |
| `trace` | 0.44 to 0.58 | 0.52 to 0.67 | 0.87 to 0.96 | 71 MB | 3 | 54 |
| `find`, of a file that has no stamp | 0.10 | 0.10 to 0.11 | 0.11 to 0.14 | 41 MB | 3 | |
| `bundle` | 3.5 to 3.6 | 3.9 to 5.1 | 5.6 to 7.5 | 585 MB | 20 | 236 |
| `collect` of the last 1%, given by itself | | 20 | 236 | 380 MB | 3% | 40% |
| `seal` after that | | 1.3 | 4.3 to **6.3** | 330 MB | 5 | 138 |
| bytes of segments for a stamp | 836 | 892 | 832 | | 1,000 | 1,570 |
| a gateway's lone entries a second, 200 to a commit | 3,260 | | **1,780 and 1,810** | | 2,000 | 130 to 200 |
| bytes written for each, before any merge | 2,116 | | 2,088 | | 3,000 | 48,000 |

- A first `collect` was run only on the smallest, at 0.38 ms a stamp. In proportion, the 236 s are 3.1% of one. A run at 2.2 million with earlier code gave 1.0%.
- The slower intake on the largest was not traced. That run is also ten times as long.
- Seals take another 225 bytes a stamp, and the catalogue 72. Making a catalogue takes 0.065 ms a stamp, a first seal 0.017, and a first audit 0.26.
- A first seal of about 14 million took 3 GB on 32 threads, and checking another user's seals 2.1 GB on one. Threads now share that room, which was not measured again.

## What grew, and why

At first `timeline` took 3.6 s and `bundle` 18.6 s with 2.2 million stamps. I guessed at the number of segments, which was wrong.

| cause | change | gain by itself |
| --- | --- | --- |
| Each pair of witnesses searched the roster's survey; libsodium's SHA-256 | each thread remembers links; OpenSSL's | 48% and 12% of a catalogue's profile. Together, 54 s to 23 |
| Each seal restated every finding and stretch, and each excerpt showed every stretch | accounts in pages, which are stored once | `bundle` at 2 million: 9.6 s and 758 MB, to 4.9 s and 149 MB |
| An excerpt was opened afresh for each device and pass | its readers are kept | `bundle` at 0.2 million: 10 s to 4.5, on a noisy machine; 25% of its profile |
| SQLite uses no index to join on a column with no type | `INTEGER` | 7% of that profile |
| A gateway's start read every journal, in search of receipts | it goes by the lists | a fifth of intake's profile at 2 million |
| Two merges wrote about 630 bytes each | a gateway merges 128 files once | 3.4 kB to 2.7, by arithmetic |
| The benchmark merged on the thread that commits, as no gateway does. But a real merge did put off closing | files are closed during a merge | intake across a large merge was not measured again |

## What outlasts a change

| change | was | is |
| --- | --- | --- |
| retiring | all judged again | Bookmarks stay. So a catalogue may know findings that a new one would not, which is the one difference allowed |
| attaching | the same | Judged again only from a place that some pass went without |
| a rotation, revocation or cover | the same | That device, and any with a finding that rests on witnesses |
| a kill | begun again | The catalogue lists the work that is left |
| any news, for an accused device | its logs read whole | A bookmark keeps what it asked of the flags, and holds while they answer alike |
| another user's seal | every item read | Its items are sought from the end of each log backward |
| a note; `reconcile` | whole logs read | Windows around the stamps. On a busy device, that may pick another landmark within 5 s |
| an upgrade; damage | all judged again | The same. An older program's verdict must not pass for a newer one's |

## What still grows with the archive

- Every question opens each segment, and looks in its list for each device. [That has been measured.](cost-at-any-age.md#many-segments)
- A question about a span loads every device's findings, and the stretches of those with events, and `reconcile` writes every note again.
- Taking up another user's seals holds all of one device's items in memory. A device whose number was merged is judged whole.
