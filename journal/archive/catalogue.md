# A question costs what its answer holds

## The problem

Every command read every log, and each seal stored every item's summary again. With 2.2 million stamps, a timeline of ten seconds took 166 s of CPU.

## Choices

| question | choice | instead of | because |
| --- | --- | --- | --- |
| where the index is | the user's cache | the archive | An archive comes from a party to the inquiry, and is often read-only. An index that leaves an entry out cannot be caught without reading everything |
| how verdicts are kept up | *bookmarks*: each pass's whole state at a place in a log, dropped if anything arrives before it | summaries for each segment, which merge | That would be a second statement of every rule. A bookmark resumes the only one |
| the Merkle log's leaves | seals | segments | Segments are merged, and hold a log's entries in any order. A seal lists the items whose summaries are new, so a late try or receipt needs no special case, and excerpts keep their format |
| small archives | no catalogue | always one | They are read in a second, and give the tests an oracle |
| what a retired segment leaves | its list, span, accusations and last journal entries | summaries of all items | An accusation bears on spans that its segment does not reach |

## How it was checked

`test_catalogue.py` grows an archive in a seeded order, with late items, power cuts and a liar. At each step every answer must be the same with a catalogue and with none, byte for byte.

On the two archives of the 0.4 sample, 1,010 stamps, the findings are those of the last build before segments. So are the timelines, but for gaps that links now narrow.

## Measured

`bench/archive_scale.py` repeats 320 s of a district of 700 devices over 90 days, signing it all again. Times are CPU seconds, on two busy cores, with packs of 16 kB.

| stamps | 22,000 | 67,000 | 2.2 million | 0.4, with 2.2 million of another mine |
| --- | --- | --- | --- | --- |
| one record | 0.03 | 0.04 | 0.04 | 44 |
| `timeline` of 10 s | 0.44, before links narrowed gaps | 1.6 | 3.6 | 166 |
| `trace` | 0.45 | 0.40 | 0.75 | 54 |
| `find`, of a file that has no stamp | 0.07 | 0.06 | 0.11 | |
| `bundle` | 5.3 | 7.5 | 18.6 | 236 |
| `collect` with 1% new | | | 1.0% of 1,680 | 40% |
| first `seal`; a later one | 1.2; | ; 1.1 | 83; 3.5 | 138 |
| bytes of segments for a stamp | 887 | 778 | 770 | 1,570 |

A gateway takes 2,600 lone entries a second there, in commits of 200, and writes 2.1 kB for each. Later merges add about 1.5 kB.
A run into which a merge of 850 MB fell, on the same thread, gave 520 a second and 34 kB.

`timeline` and `bundle` still grow with the archive, by 2.4 times for 33 times the stamps. The cause has not been found.

## What still grows with the archive

- An accused device, or one whose number was merged, is judged whole at each catching up. A device with notes has its journal walked.
- `reconcile` reads everything, as does the first seal. Making a catalogue cannot be resumed.
- Each seal repeats all findings, and every segment's files are held open.
