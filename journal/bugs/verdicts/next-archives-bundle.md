# The second verifier refused a next archive's bundle

Found by an independent tester of the archive (a model).

**How it showed.** `bundle` and `audit` exited 0, and the second verifier said NOT VERIFIED.

**Cause.** The audit counts a gateway whose retired records are lacking as unread. The second verifier did not, so it wrote another verdict.

**Fix.** It counts them too.

**Test.** `tests/bugs/inquiry/next_archives_bundle_fails_its_verifier.py`.
