# No stamp was ever called clear (O983, open)

Found by a storm of `tests/promises`, with sleeping seed 6003.

**How it showed.** Of 2,249 stamps, none was called clear, though they outlasted every fall that was tried.

**Cause.** It needs no storm, vehicle or battery. The mine's longest way is 24 devices, and it has a junction. By the code, `FarWays` then wants a hop's margin beyond a fall, as it knows distances only in hops, and no two devices are so far apart. With a decline of 41 devices, the reports of exposure end.

**Not fixed.** It errs on the safe side, and a smaller margin could call stamps clear wrongly among loops.

**Test.** `lab/sim/exposure_test.cpp`.
