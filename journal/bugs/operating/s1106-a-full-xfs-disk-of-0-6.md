# S1106: A gateway whose XFS disk was full under 0.6 is not relieved

It is open. Nothing that the archive can spare makes enough room, and 64 KiB of any other file does.

**Cause.** XFS makes no file with 160 KiB free. Version 0.6 left one reserve, which becomes the archive's identity. Relief needs three more files before it frees anything: the note of the keeper, the mirror's word, and the segment's remains.

**Tried**, each once, by freeing these on the case's full disk before the gateway started:

| freed | result |
| --- | --- |
| the open file that a segment had replaced, 28 KiB | The note still cannot be written |
| that and the segment's list, which can be rebuilt, 44 KiB | No complaint, but nothing is retired in 30 s |
| 64, 256 or 1,024 KiB of another file | Relieved |

To delete a segment before its remains are written would make the room. That was not built, as a power cut between the two would leave a loss that nothing explains.

**Test.** `tests/bugs/storage/full_xfs_gateway_of_0_6_is_not_relieved.py`.
