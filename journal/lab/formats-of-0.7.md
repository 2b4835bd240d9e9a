# The formats of 0.7, planned together

Each format changes once for 0.7. The fixes of losses and wrong answers only add to formats, and the one break of the radio is kept for the datum's succession, the vehicles and the smaller records, which go in together.

## The problem

Six known wrong answers seemed each to need a new format, and three redesigns need more. Every version that is released must be read for ever, by both verifiers, so changing a format twice doubles that code. Samples of what 0.6 stores were saved before anything changed: stores, archives, seals, excerpts and bundles, and for the first time a mirror, a shelf and a consumer's cursor. `released_0_6` opens them.

## What the fixes changed

| need | expected | done |
| --- | --- | --- |
| an earlier try may exist | a new version of the entry | a new kind of note in the entry. Holders of 0.6 keep it, and its verifiers ignore it |
| a chip's leap | a new kind of journal row, and wider gaps in both verifiers | no stored format. Neighbours tell each other in a beacon's extra, and a pause is journalled as a self-accusation |
| which NTP sources are one | a setting, on the air | further words in the feed's extra, and one new extra |
| only the spare replaces the spare | a rule of the history | founding format 6, and one new change. Older rosters keep their rule until their owner signs that change |
| a cross-cut that the survey lacks | saved state | a flag in the store's owner row, and neighbours' lists that repeat it |
| `wait`'s assurance | the shared page | four bytes of its padding, a file beside it, and one appended request |
| ceilings after every blackout | nothing | one new extra |
| identities of archives and shelves | a file in each | `.identity`, the giver's list of keepers, and a flag in the mirror's question |
| one mesh time in the timeline | a column | `time_ns`, and version 6 of a bundle's pages |

## What the record path changed

No stored format. The radio's first byte and the cable's have new values, so 0.6 and 0.7 do not hear each other, and a mine is upgraded in one visit. In a test of eight daemons the time was away for 30 s. The first byte had no higher value left, so it took those of 0.2 and 0.3, which never run beside this version.

A batch is one range-coded stream, a request can name the holder that leads for a vehicle, and a statement can say what is spread. The charter and the bearing have their fields for forks and guards, and both verifiers read them.

## What is still open

These may change the same formats again before 0.7 is released, with no reader kept for the state between:

- **Evidence and the charter**, for [succession](../time/a-successor-carries-on.md). Devices of 0.6 cannot read those charters, which safety needs.
- **Vehicles as clients**: their question, its answers and their evidence.
- **Notes of `reconcile`** that solve both sides of a split.
- **A backup's `sources`**, which do not say which reading brought each line.
