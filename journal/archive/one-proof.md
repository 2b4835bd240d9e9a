# One proof for every deletion

One function proves a copy, by syncing it and reading it from the disk, before any command gives another up.

Independent testers (models) lost stamps in five ways that had one shape. Each command that gave a copy up had its own idea of "read back": a list, a file in memory, pages that were not yet written, or a question that had merely been asked.

`src/archive/proof.h` now owns it. The files are synced, both the kernel's and SQLite's pages are dropped, and the items are read. A file with any damage proves nothing, even of its sound rows, since it is about to be rebuilt.

These options were reasoned through. Only the chosen ones were built.

| how to read | against it |
| --- | --- |
| open the archive afresh | It parses 8 MB of open file for each 32 packs of a relief |
| `syncfs` | It waits for every other program's writes to that disk |
| **drop the pages of the files that bear on the places** | Chosen |

| what a confirmation covers | against it |
| --- | --- |
| all that a gateway has retired | One bad sector, or beginning the next archive, would stop all erasing for good |
| the places that a device is about to erase | The gateway would have to call the mirror, and `collect` comes only once a day |
| **one retired segment** | Chosen. All are read again each day, though devices may have erased them long ago |

| what ends it | against it |
| --- | --- |
| the host's date | One that stands still while the host is off renews it |
| mesh time | `collect` has none |
| **the date, and the running time of the same start of the host** | Chosen. A word from `collect`, which may run on another host, still has only the date |

A gateway of 0.5 releases a segment on a question that the mirror cannot tell from any other. So the mirror proves each part before it asks again, and after a failure it asks only on a new connection.
