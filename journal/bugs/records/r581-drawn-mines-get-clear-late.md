# R581: Small drawn mines get clear late

Found by an independent reviewer of the tests (a model).

**How it showed.** On 0.5, `meshtime-lab mines --small`, the manual's own example, exited 1. In two of its mines only 64% and 69% of stamps were clear in 60 s. No test ran it.

**Cause.** Not traced.

**Fix.** None, so it is open. [The budgets](../../air/budgets-for-late-traffic.md) gained nothing in those two.

**Test.** `records/drawn_mines_get_clear.py`, an expected failure. It plays only the first drawn mine.
