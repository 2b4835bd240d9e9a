# A retired or disowned first try left its retry standing for the event

Found by an independent tester of the inquiry (a model), in both forms.

**How it showed.** A shot, an alarm, and the shot again from an empty disk. `compare` said `before`. Once the first try's segment was retired, or its issuer revoked through the retry, it said `after`, with exit 0 and no caution.

**Cause.** Tries were folded only among the sound stamps at hand, and the others were dropped without a trace.

**Fix.** They now leave a finding, `disputed`, on the tries that remain. As a finding it goes under the root, so bundles and the second verifier needed no change. A retired segment already kept the names of its events.

A disowned try counts only if it has a receipt and is not proven later. Otherwise a thief could put any covered event in doubt from anywhere. One who still has the device in the mine can, with a try that has no time.

**Cost.** Commands on an archive with retired segments read those names once, if any event at hand may have another try.

**Test.** `tests/bugs/inquiry/retired_first_try_turns_an_order.py` and `revocation_turns_an_order.py`.
