# Stamping through each interface

The command is ten times slower than the libraries on a batch, as it syncs each file. Overlapping those gained 15%.

`bench/clients.py` gave these medians, with five daemons and the client on two cores of a loaded machine.

| | C | Python | the command |
| --- | --- | --- | --- |
| one stamp | 5.9 ms | 6.6 ms | 27 ms |
| 1,000 | 111 ms | 120 ms | 1,309 ms |

The command is the gap. About 10 ms of it is the loading of its libraries, and the rest is writing files: each record and its receipts waited for four syncs in turn.
Both files now start writing before either waits, and a batch syncs its folder once. In alternate runs, 1,000 went from 985 ms to 833 (worst of five: 1,077 to 938), and one stamp on a busier disk from 51 ms to 47, which is within the noise.

That is less than halving the syncs promised, as the folder's syncs already overlapped. One `syncfs` in place of the other 2,000 was not tried: it also waits for whatever else the file system has to write, such as a gateway's archive.
