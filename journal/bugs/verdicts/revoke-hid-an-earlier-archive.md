# `revoke` did not list what an earlier archive holds

It now lists every run that it knows to exist and does not cover.

**How it showed.** After the next archive was begun, `revoke --through` printed no "In doubt" line, though all of that start's stamps in the finished archive now were. A tester that had not written the code (a model) found it.

**Cause.** `Chains::runs_outside` went through the places that the archive holds.

**Fix.** An entry shows that all before it were made, and so does the head of an earlier start that it follows. A start that nothing in the archive names is still not listed.

**Test.** `archive/revoke_hides_what_the_last_archive_had.py`.
