# S1106: A gateway whose disk was full under 0.6 was not relieved

Found on XFS by a tester (a model), and later on ext4 by another.

**Cause.** XFS makes no file with 160 KiB free, and ext4 gives freed room to root's share. Version 0.6 left one reserve, which became the archive's identity. Relief needed three more files before it freed anything: the note of the keeper, the mirror's word, and the segment's remains.

**Fix.** Only the remains may use a large reserve. The identity waits for room. The note is kept in memory. Where the word cannot be written, the outlet retires the segment itself. The remains are written over the reserve, which used to be emptied first.

**What failed.** To free the archive's own spare files, 44 KiB in all, was too little. To spare the reserve from the identity and the note was too: the word then took it. And on ext4, an emptied reserve went to root. To delete a segment before its remains are written was not built, as a power cut between the two would leave a loss that nothing explains.

**Cost.** On ext4, room that is freed goes to root's share until that is whole. With one reserve, root must then free its own files before a second segment can go.

**Test.** `full_xfs_gateway_of_0_6_is_not_relieved.py` and `full_ext4_gateway_of_0_6_is_not_relieved.py`, in `tests/bugs/storage`.
