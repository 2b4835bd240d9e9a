# V103: A gateway's mended archive is NOT SOUND in every merge

Found by an independent tester of the operator's tools (a model).

`collect` reads the damaged file that the gateway set aside, and nothing could clear that fault. The gateway now puts the volume's list of contents beside it, so the fault is cleared once the archive holds those.

A store that a device set aside has no such list. Its keys say what it held, if its table or its index is whole. What was only there stays a fault.

Test: `tests/bugs/inquiry/mended_archive_merges.py`.
