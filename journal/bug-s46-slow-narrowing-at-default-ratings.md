# S46: slow narrowing at the default ratings

Found by the sweep's draw of Linux hosts, in 3 of about 1,400 seeds (1078, 2051, 2398). In 2398 a fifth of 11 devices reboot for 10 s. The mine-wide interval goes to 30 ms,
and comes down over five minutes, where promise 7 allows two. Group intervals are 80 us throughout, and no interval is wrong.

The pledges to the lost datum end in the cone of a holdover, which opens at the rated 200 ppm each way. The new group's margin must cover that cone, and closes at about
100 us a second, which is what a slew of 500 ppm leaves at that rating. Seed 2051 has passed since the fix of S44.

Open: we found no change that is safe, and built none. A better rating at `roster init` narrows it sooner. `tests/bugs/lab/reboot_at_default_ratings.py` shows it.
