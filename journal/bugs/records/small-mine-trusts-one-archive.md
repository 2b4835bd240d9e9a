# A small mine did not report stamps that one archive had

Known, and stated as an exception in the manual.

**How it showed.** In a mine of at most 20 fixed devices, one gateway's word ended the report, though that gateway may lie.

**Cause.** No far copy is possible there, so the report could never have ended.

**Fix.** They are reported. With two gateways, the second archive is awaited as anywhere else. With one, nothing more is owed, and `mine` says why. It stays healthy unless entries wait for the archive, as a warning that nothing can end would hide the next.

**Test.** `Exposure.OfASmallMineIsNotEndedByOneArchive`, and `MineViewTest.ASmallMineWithOneArchive*`.
