# R34: one bad page cost a whole block of records

Found by an independent tester of public bug reports (a model), in a control run. One zeroed page cost 256 records. With R13 mended, one run of its
case still lost 210, where a page holds 30.

## Cause

Terms and evidence are stored once for each block of 256 entries, so the page with such a blob takes every entry that names it.

## Fix

When a second entry needs a blob, the volume stores a twin under the same key plus a zero byte, with a negative row id, which puts it at the far end
of the table. Readers already take the first sound row under a key, so none changed. Borrowing the same tag from another block was the first idea. It
restores terms, but not evidence, which lasts about a second. Volumes of earlier releases get twins only as they are added to, or collected into a new
archive.
Negative ids alone failed the test: the first page held both ends of the table. A row that fills a page lies between them.

## Test

`KeptArchiveTest.ABadPageWithTheTermsOfABlockCostsOnlyItsOwnRows`.

## Cost

Shared blobs are stored twice in archives, though not in excerpts or on devices. A volume of 300 stamps, ten a second, grew from 254 to 270 KB.
