# A long life for the log

A property test takes eight logs through 25 faults in turn, and found three bugs.

**Status:** Partly replaced: a key [may now have two stamps](a-retry-key-names-an-event.md).

`src/device/log/life_property_test.cpp` puts eight devices, with two gateways and a vehicle, through 25 faults in turn. After each calm it reads every
disk and archive. No key may have two stamps, no refused event may be logged, each issued stamp must be on three disks and in two archives, and `get`
may count no more copies than there are. In every other mine devices erase to make room.

It runs on logs alone, with a stand-in for the timekeeper and the radio, so a life takes about ten seconds. Four seeds are kept; 40 were run while it
was written.

It found that any failed write started erasing, that an entry could come back without its keys (R16), and that damage which nobody could repair was
reported for good (R38). It leaves out two things that are still open: losing an archive where devices erase (R9), and repeating an erased stamp's key
after a lost disk (R36).
