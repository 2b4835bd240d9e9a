# V433: A paused guest signs wrong times until it hears of the pause

Found by an independent tester of suspected faults (a model).

**How it showed.** A guest with no chip was paused for 10 s behind a cut. Its stamps were 10 s behind until its bounds ran out.

**Cause.** Every clock that it can read stood still.

**Fix.** None is possible. Take a guest that is cut off at t, and one that is cut off and paused at t. From then on both have the same memory, clock readings and input, so they give the same answers. To be right in the second, it must give no upper bound in the first, and a pause can come between any two frames. So it could never give one.

What can show a pause is used: [chips](corrected-date-hides-a-pause.md), [feeds](feeds-show-a-pause.md) and neighbours. Open.

**Test.** `suspects/paused_guest_signs_wrong_times.py`.
