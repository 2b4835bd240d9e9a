# S189: A blast's stamps wait longer than in 0.4

Found in the lab by a model that was working on 0.5.

**How it showed.** On mains and one fast channel, the p99 wait was about 1.4 s, against 0.8.

**Cause.** Not traced. [Gathering stamps into entries was ruled out](../../records/the-poles-of-a-mine.md).

**Fix.** None, so it is open. Nothing is lost or wrong.

**Test.** `radio/blast_on_mains_is_prompt.py`, an expected failure.
