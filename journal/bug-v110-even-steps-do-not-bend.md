# V110: Even steps do not bend

Found by an independent tester of the fixes (a model), in 1 of 48 simulated settings. It is what the fix of V38 leaves.

A counter stepped -150 us every 5 s, from before one landmark until after the next. 14 times that `reconcile` gave were false, by up to 639 us.

Such steps are a rate, 30 ppm from the crystal's own, and a note allows only for a bend. Against a neighbour's counter, a steady rate that is a little outside its rating looks like one inside it.
A note could also allow for whatever the counter gains on its fastest neighbour, or loses on its slowest. That is several ppm of the whole span for the fastest and the slowest of every sound neighbourhood. I did not try it.

Open. `tests/bugs/inquiry/even_steps_do_not_bend.py` shows it, on a stored archive.
