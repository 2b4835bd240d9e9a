# H317: A replaced authority key can take a newcomer

Found by an independent tester of the fleet's tools (a model).

**How it showed.** After `roster recover`, the lost folder was used, with a gateway of its own, to admit a unit that was asking to join. The true `admit` then did not bring it in, and `install` on it was refused.

**Cause.** A newcomer knows only the mine's first key (`Newcomer::finish`).

**Fix.** Not tried, so it is open. The tester proposed that `join` pin the present signer too.

**Test.** `fleet/replaced_authority_key_takes_a_newcomer.py`, an expected failure.
