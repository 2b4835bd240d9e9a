# `get` counted a copy that was never kept

Found by a tester that had not written the code (a model).

**How it showed.** A liar signed for an entry and did not keep it. `get` gave three copies, even four minutes after the liar was mended. It also counted a dead holder for 3 s.

**Cause.** A neighbour's receipt counted for as long as that was heard. Only far holders were asked for proof.

**Fix.** `NearProofs` has the neighbours prove the entry at each `get`. A copy that fails is struck out, and made again. A client that reads on gets one proof for 32 entries. A neighbour of 0.7 sends the entries instead, which does as well.

**Cost.** Two short exchanges for each `get`. The count at issue, and in `status`, still takes a receipt at its word, which is why there are two.

**Test.** `Copies.*` in `src/device/log/copies/clearance_test.cpp`.
