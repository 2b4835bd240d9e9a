# H317: A replaced authority key could take a newcomer

`join --signer` now pins the successor beside the founding key, and the newcomer takes only a roster that the successor has signed.

**How it showed.** After `roster recover`, the lost folder was used, with a gateway of its own, to admit a unit that was asking to join. The true `admit` then did not bring it in. An independent tester found it (a model).

**Cause.** A newcomer knew only the mine's first key, and the old history is a valid roster of that key.

**Fix.** The first idea was to ask that the roster *name* the pinned key as its signer. But the old key can name any public key, by a spare of its own, in a mine whose spare is unguarded. So the pinned key must have signed an update, which covers all the history before it. A later successor does no harm.

A unit that is given no `--signer` knows nothing that tells the two histories apart (H1201), but its neighbours do. In a mine whose key has been replaced, each answers a knock with a signed mark of that update. The unit refuses a roster that lacks the update, once more of that roster's own devices than may lie have told of it. Unsigned, one liar could keep every newcomer out. The first try named the new key instead, which fails just after `recover`, when that key has signed nothing yet.

The unit does not wait for such words, as a sleeper can take minutes to hear a knock. So a thief who answers first, or out of the mine's earshot, still takes it, and only `--signer` prevents that. `recover` and `roster show` print the key to give.

**H1201 is open, but not impossible.** `join` could refuse to run without `--signer`. That was weighed for 0.8 and not built. It would stop every installer's script, also in mines whose key was never replaced. And it would not mend the case: whoever lacks the new key gives the old one as the signer, as `roster show` prints it from an old folder, and the thief's roster passes. That was since run, with `--signer` always given, and the unit took the thief's roster as before. What would mend it is a unit that goes back to asking once it hears of the succession. That must first keep the stamps that it has issued under the thief's number, and is untried.

**Test.** `fleet/replaced_authority_key_takes_a_newcomer.py`, `fleet/old_key_takes_a_plain_newcomer.py` and `Spare.ASuccessorHasSignedOnlyWhatBearsItsSignature`.
