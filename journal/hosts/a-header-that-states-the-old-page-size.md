# A header that states the old page size

Salvage overrules a header's page size where the pages show another.

Found by a tester of the fixes (a model). With byte 16 of a volume changed from 0x10 to 0x04, readers found 0 of 200 stamps, and the gateway mended the
volume into an empty one. The released programs did the same.

The salvage believed a header that stated either known size, and looked at where pages begin only otherwise. It also looks when the header states the
old size, and overrules it if nearly all pages begin at multiples of the new one.

`KeptArchiveTest.AHeaderThatStatesTheOldPageSizeCostsNothing` shows it. A salvage of an old store reads one more megabyte.
