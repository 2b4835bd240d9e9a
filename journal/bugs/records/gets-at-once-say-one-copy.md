# Many `get`s at once said one copy

Found by a tester that had not written the code (a model), in the fix of [an unkept copy](get-counts-a-copy-that-was-never-kept.md).

**How it showed.** Among sleepers, 40 stamps with three copies each were asked for at once, newest first. Some were given too few.

**Cause.** A neighbour is asked one question at a time, and each covered only the entries after the one wanted. So every stamp needed its own, and the last were not reached in 5 s.

**Fix.** A question covers the block of 32 around the entry. A request that stands behind others waits for up to 20 s, while those are being answered.

**Test.** `Copies.OfManyStampsThatAreAskedForAtOnceAreAllCountedOnSlowAir` in `src/device/log`.
