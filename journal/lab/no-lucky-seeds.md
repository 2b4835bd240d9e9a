# Expected failures that do not rest on a lucky seed

An expected failure scripts its trigger, or runs seeds until it shows.

## Problem

Any change to the air moves every draw. A bug that showed on one chosen seed then seems cured, and a test that passed on two chosen seeds seems broken.
Three tests had also been cut down to the seeds that passed.

## Decision

Script the trigger where the world can. Otherwise run enough seeds that the bug cannot miss them all, and stop at the first miss, so that an open bug stays cheap.

| bug | was | is | how often it shows |
| --- | --- | --- | --- |
| S3 | seed 8 | `faded_between` fades one link; 19 of 20 seeds must pass | on both seeds that ran |
| S132 | seeds 1 and 22 | 100 seeds | 2 of 40 in 0.4. After a change to retry keys, both passed, and seed 34 failed |
| S92 | five chosen seeds | 40 in a row | first on the second |
| T61 | seed 99 | only four devices all hear each other, and one dies at 10 s; 20 seeds | 5 of 16, against 1 of 280 in the old tunnel |

We guessed that one such set of four would script T61 by itself. It gave 2 of 64, as the same four found the second datum too, and the 150 seeds that this needed took too long.

The rooms of 41, 50 and 60 sleepers have their dropped seeds back, and the first its check of promises. A seed costs 20 to 40 s there, which is too much for a rate, so S135 may also pass.

After the air's redesign began, the cases of S21, S133 and S134 passed on all 5, 7 and 6 seeds that were run. A bug is closed only on twenty, so they stay listed, and their cases may pass.
