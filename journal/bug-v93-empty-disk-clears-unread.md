# V93: empty disk clears unread

Found by an independent tester of the fixes (a model).

Reading a device's empty replacement disk can clear the `unread` fault of its old disk, so the audit says SOUND with a stamp absent.

Caused by a fix: `unread.cpp` joins any later reading with the spans of an earlier one.

Open, with no test yet.
