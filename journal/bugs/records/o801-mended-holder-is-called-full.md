# O801: A mended holder was still called full

Found by an independent tester of the core (a model).

**How it showed.** `status` went on saying that a neighbour had no room, minutes after it had.

**Cause.** Only a receipt ended the warning, and a neighbour that has declined is not asked while others will do.

**Fix.** The warning lapses about a minute after the last refusal, as the holder's own does. One whose room is needed is asked every 30 s, so its warning stays.

**Test.** `tests/bugs/records/mended_holder_is_still_called_full.py`.
