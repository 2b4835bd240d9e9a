# Whole commits in the open file

The open file is a log that is only appended to, so no reader or copier meets half a commit.

Readers of an archive take no lock, so they can meet a commit that has stalled or was cut, and a copier can get pages of many commits. Version 0.5 kept the open file in SQLite, kept any sound row, and guessed from the journal's header whether the last commit had ended. Six finds came of that guess.

| option | for and against |
| --- | --- |
| SQLite's own locks | A paused reader would stop a gateway, and a paused writer every reader. A slow copy is still torn. Not built |
| its write-ahead log | Readers need shared memory and the right to write. Not built |
| mark each commit's end, and have SQLite roll a copy back | Built first, and all six scripts passed. But it still guessed: it waited 300 ms for a commit, and called a slow copy damaged if over two pages of rows lay past a gap. It lives on in `old_open_file.cpp`, to read what 0.5 wrote |
| **a plain log that is only appended to** | Chosen |

I had turned the log down once, because both verifiers would need a second reader. The one in Python took 20 lines.

## What the log needed

- **Whole pages.** A torn write can spoil all of its page, so no commit shares one with the next. A commit of one stamp takes 4 kB, so a file is also closed at 16 MB of pages.
- **A way to tell rot in the last commit from a tear.** LevelDB cannot, and drops such a tail in silence. A header with the synced length would do, but a copier that takes the length before it reads the header would then see a loss. So the writer syncs, appends the next commit's first 8 bytes, and syncs again. A commit has ended if the file goes on past it, and any start of the file is a sound file.
- **A whole commit that has not ended is kept,** since those 8 bytes can be seen before they are synced. It is streamed only once a writer has synced it and begun a new file.
- **A marker that no device knows,** from the file's random name. After a bad sector, parcels are found by it, and stamps carry their users' bytes.
- **A new mark on the archive.** Version 0.5 would take the log for a damaged file and mend it away. Its gateway notices the mark, but its mirror does not, so nothing writes while one of those runs.

A commit that fails is cut off, to give a full disk its room back. That is the one write that is no append. A reader checks that its last parcel is still there. At first the next commit was written in its place, and the drawn test showed a slow copy with half of each (seed 10). So the file now takes no more.

## Cost

A file that is cut short now reads as an earlier one, where SQLite's count of pages showed the loss. The notes in `reached`, the count in `sources`, the heads and the seals still show it.

## Tests

`src/archive/interleaving_test.cpp` draws a follower, a slow copier, a full disk and a power cut at each write and sync, and a writer at each read. `tests/bugs/archive/side_files_of_an_old_release.py` upgrades a running 0.5.
