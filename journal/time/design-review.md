# A review of the design

A review found about a dozen pieces of logic written twice or misplaced, and left the judges' copies apart on purpose.

## Problem

The folders were written side by side, so the same need could have been met twice, or in the wrong place. A model that had written none of
the code asked two questions. Could a newcomer tell from the folders where a change belongs? Is any logic written twice?

## Method

It read the opening line of every header, the names of the free functions, the constants that share a name, and the includes between
folders. It then read the bodies that looked alike, and parts of `src/keeper`, `src/neighbours`, `lab/sim` and `lab/run` in full. It did not read every line.

A search for runs of six lines with the same text or shape gave 31 pairs, none with the same text, and none of them was among the twins below.
The real twins were short and worded differently. Listing functions by name, and searching for the library calls that they must make, found them.

## Mended

| found | now |
| --- | --- |
| Ten callers each checked that a whole text was one number, and five turned bytes into text | `base/text.h` |
| Four disks in memory: the simulator's, two in tests and the example's | `base/memory_rows.h` |
| Two token buckets, for records and for roster updates | `base/allowance.h` |
| Four counts of the cores, and a second loop over worker threads. The first loop lay in `src/inquiry` | `os/workers.h` |
| Whole-file I/O lay in `src/provision`, though the daemon, the inquiry and the lab all use it | `os/files.h` |
| `neighbours/neighbourhood.cpp` held both the exchanges and the flags, in 343 lines | the flags are in `neighbourhood_flags.cpp` |
| Two parsers of UTC, neither beside the formatter | `parse_utc` in `utc/utc.h` |
| Copies of `errno_text`, of the test for a disk write, of a tolerance, of the tests' temporary folder and of their port finder | one of each |
| The archive synced new folders that `make_folder` had already synced | once |
| An unused function, an inner namespace for a clash that had gone, and three declarations split by the formatter | removed or rejoined |
| The layering check did not count `src/neighbours` as part of the device, and let the simulator include all of `src/provision` | It does. The simulator may include `os/workers.h` and nothing else of the host |
| The architecture page gave the lab's eleven folders one row, and said that lint enforces the order of its table | It names each, and says what lint does check |

No test's assertions changed. `meshtime-lab sim scenarios/restarts.toml` wrote the same `answers.csv` and `stamps.csv`, byte for byte, before and after.
Two things do differ. `revoke --effective` now accepts a leap second, and `run` reads disks back on the cores that it may use, not on all that exist.

## Left

| found | why |
| --- | --- |
| The checker, the witness and the Python verifier repeat arithmetic of the device's, or of each other's | They are useful only if they share no mistake. The same rule keeps the checker's own CSV reader and temporary folder |
| Seven backoffs that double | Each is one line, and their floors, ceilings and resets differ |
| The simulator and the lab of processes each recover records | One looks up known ids on disks in memory. The other walks SQLite files on a host that may not have issued them |
| `Crew` beside `run_jobs` | The simulator hands work to threads that stay, many times a second |
| `neighbours/pace.cpp` reckons 8 bytes for a fragment's header, and the transport allows for 9 | The first is an estimate. Changing it would move the slots, and so the measured figures |
| Two Python `until` loops | Their patience differs, and is part of each test |
| *Sweep* and *landmark* each have two meanings, and three files are called `timeline` | Commands use the words. The architecture page now defines the first two |
| `Address::bound_to`, `issuer_of` and `Device::log_report` are called only by tests | Each is a few lines that the tests would otherwise hold |
