# An honest bundle of 0.5 was refused for a mark in a name

Found by an independent tester of the operator's tools (a model).

**How it showed.** A name held U+202A, and the second verifier said NOT VERIFIED.

**Cause.** It hides such marks, as the command now does, and 0.5 did not.

**Fix.** It hides them only in bundles of this version.

**Cost.** None. The command still refers such a bundle to the second verifier.

**Test.** `tests/bugs/inquiry/old_bundle_with_a_pasted_name_is_refused.py`.
