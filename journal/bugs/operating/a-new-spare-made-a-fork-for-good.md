# A new spare made a fork that nobody could merge

The owner of both branches' spares can now always merge.

**How it showed.** `roster spare` reached one side of a cut. The authority's key was then lost, and recovered on the other with the old spare. `merge` refused both folders. A tester that had not written the code (a model) found it.

**Cause.** A merge needed a signer that the other branch's very spare had named.

**Fix.** A later spare of the same line counts too. That was the whole first plan, and it fell short twice. Devices on 0.7 refuse such a merge. And if each branch has replaced the spare, neither is the later. So `merge` also takes both files with `--spare`: its own spare names the other's, which names the signer again. Every release since 0.7 accepts that. It is refused where it would bring back a spare that was replaced, as that may have leaked.

The second verifier looked only at the last succession, though the format goes back through all. It refused a roster that was merged after two recoveries, and is mended too.

**Cost.** A merge from the later spare's folder leaves devices on 0.7 in the old era until they are upgraded. The command cannot know of them, and says so before and after.

**Test.** `Merge.TheOwnerOfBothSparesCanAlwaysMerge`, and `test_the_owner_of_both_spares_can_merge_from_either_side` in `tests/roster/test_commands.py`.
