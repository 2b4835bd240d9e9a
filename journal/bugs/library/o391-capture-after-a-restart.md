# O391: A capture is wider after a restart

Fixed for answers. Found by an independent tester of clients' records under faults (a model).

**How it showed.** A capture from before a restart of its daemon was up to 3.2 times as wide in calm, and 70 times in a storm. The C header promises it "as tight as it was then".

**Cause.** There were three.

| cause | fix |
| --- | --- |
| Evidence was kept once a second, and chosen for 4 s later | Each round's is kept, with that for 4 s later beside it |
| A first time comes when a write lands, and was kept only at the next timer | It is kept then too |
| A member of the datum knows one ruler exactly, as that is its counter. The next start is no member | An answer is worked out as the last start's |

We blamed the first alone, as the ruling had, and five runs of six still failed. We then blamed a full slot, and rounds that come close together. What gave the third away was that a run was either right in every reading or wider in nearly all. Six runs of six then passed.

**What remains.** A *stamp* of such a capture is signed by the new start, so on a member it can still be up to about three times as wide. That is S2150, which `recorder/stamp_of_a_capture_is_wider_after_a_restart.py` shows. No fix has been tried.

**Cost.** The file in shared memory grows from 150 to 600 kB.

**Test.** `recorder/capture_is_wider_after_a_restart.py`.
