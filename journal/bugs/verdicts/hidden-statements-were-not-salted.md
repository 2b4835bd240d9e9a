# A guess at what an excerpt hides could be confirmed

Found by an independent tester of the manual's admissions (a model).

**How it showed.** By hashing a guessed finding, an outsider could check it against a cut-off branch, or the manifest.

**Cause.** Statements had no salt, and a mirror's list of sources had nothing that cannot be guessed.

**Fix.** Each statement has a salt, from a secret that comes from the first source's digest. A gateway's line now has a random one. Verifiers only hash the line, so the manifest keeps its version.

A salt for each seal would rewrite every page daily, and give an unsealed archive no one root. A file of its own would need its own backup and mending.

**Limits.** Roots that exist cannot be changed: they stay unsalted, and under one of 0.4 a trail can still be dropped, of which `audit` warns. The unsigned rows `D` and `W` keep their digests, so that seals can extend those of 0.5. A cut-off branch still shows its times.

**Test.** `tests/bugs/inquiry/guess_at_a_hidden_statement_is_confirmed.py`.
