# Two members failed in a hand-over (S981, open)

Found by the test `sweep_seeds`, with seed 4, after a change to the journal's writes had moved its run.

**How it showed.** Twenty devices were wide for 147 s, where 120 are allowed. No interval was wrong. Twenty other seeds of that mine passed.

**Cause.** A member was told to stop while a hand-over was under way. It waited its longest, 85 s, and went, still a member of the heir. Half a second earlier, another member's counter had broken. The heir then widened to 2 ms, and was given up only 80 s after the stop. Its successor waited out the lease, at up to 32 ms, and took another minute to close that.

**Not fixed.** No fix was tried. The manual had this limit, but no test. Later changes moved seed 4 again, and it passes by luck.

**Test.** `tests/bugs/air/members_fail_in_a_hand_over.toml`.
