# O65: right laptop voids stamps

Found by an independent tester of the fixes (a model).

`roster revoke` and `retire` move a right date back to the clock of a slow mine, which can void earlier stamps and receipts.

Caused by a fix: `roster_seat_commands.cpp` takes an unanchored mine's time even where that is earlier.

Open, with no test yet.
