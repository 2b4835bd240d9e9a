# A cross-cut was forgotten with its ends

Known from reading, in an earlier release.

**How it showed.** One end of a cross-cut died, and the other lost its disk. The old survey was believed again.

**Cause.** Only the devices that heard each other across it saved the doubt.

**Fix.** Each passes on the other's signed list, and the two devices on each side save the doubt too.

**What failed.** Saving a neighbour's doubt on its word alone would let one liar leave a doubt that outlasts it.

**Cost.** A message beside each list, from devices at an unsurveyed link.

**Test.** `Crosscut.IsRememberedThoughOneEndDiesAndTheOtherLosesItsDisk`.
