# Segments, a catalogue and one Merkle log

This is a design. It is not built, and its figures are modelled. Manifest 3 and signed heads were shaped for it, so that excerpts and the second verifier need not change again.

## The problem

Every command reads every log. With 2.2 million stamps a timeline of ten seconds took 166 s of CPU, and each seal stores 157 bytes for every stamp again.

## Storage

    archive/open.db            what has come since the last closing, for all devices, with group commits
    archive/segments/HASH.db   closed, and never changed
    archive/log                one line for each segment, in order
    archive/catalogue.db       an index, which can be made again
    archive/heads/             as now

`add(Batch)`, `holding(LogId)` and `snapshot()` are the only ways in. A segment is closed by size or by the hour of arrival, and by `seal`. Late records go into later segments.
It is written under a draft's name, synced, renamed, and only then named in `log`; `open.db` is emptied last, and a row in both counts once. So a kill at any step loses nothing.
It needs no hard link and no room in /tmp. A copy of the folder may miss a segment that was closed meanwhile: `log` or the heads then name what it lacks, as awaited.

## What is hashed

- A segment has, for each device, the tree of that device's items in it, as now. Its *name* is the SHA-256 of its `device` lines, so it does not depend on SQLite's bytes.
- The Merkle log is RFC 6962's over those names.
- A device's summary in a manifest is RFC 6962's tree over its summaries in each segment, in the log's order. A proof gives its own shape, so today's readers take that unchanged. The catalogue keeps each
  device's peaks, so a seal costs a few joins for each device, and `items.db` goes.
- The manifest gains `log SIZE ROOT`. A later seal extends an earlier one if a consistency proof joins those two lines. That is the only line that readers must learn.

Two kinds of summary depend on other items, which may come later. Closed leaves cannot change, so the later item makes up for it:

| item | in a closed segment |
| --- | --- |
| a receipt or checkpoint before its entries | It has no time. The segment that brings the entry repeats its leaf, with that entry's time |
| a later try of an event | Its leaf spans all tries so far, and its segment repeats the earlier tries' leaves with that span |

A repeated leaf has the same digest, so an excerpt holds the item once. Readers accept that already, as they compare sets of digests.

## Findings

Accounts are not in segments, as a late record closes a gap and a later roster changes a standing. For each log in each segment the catalogue keeps what `check_continuity` carries from one entry to the next:
places and end hashes, Merkle peaks, hull, timeless stamps, unbroken stretches, accusations, neighbours heard, and the `Start` of `tails.h`. Each of those merges by minimum, maximum or union.
A device's account is folded from them, and only for devices with new rows, new accusers or a changed key. A question reads the segments whose hulls reach its span, and checks
what it reads against their summaries. A full audit makes the summaries again.

Heads need nothing new: they are journal entries. The files in `heads/` need only be written at a closing.

## Retiring

A retired segment keeps its line and its summaries. A span that needs it names it, as outstanding, like a missing gateway. `holding` still counts it only while another archive has freshly said that it has those places.

## Migration

Each old volume becomes one segment, and is removed only once that is in `log`. Old seals keep their `items.db`, and are checked as now.
