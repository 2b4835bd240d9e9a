# A true `clear` failed its test

`gateway_with_no_archive_makes_clear` failed in two whole runs of the tests: about 170 s after a gateway had lost its archive, `get` said clear again. Ten copies of the case showed it twice.

**Wrong guesses.** It looked like a wrong answer, from a far copy in a small mine, or from a holder's word that passed for an archive's because its signer is a gateway.

**Cause.** The test was wrong. A gateway whose settings name no archive begins one in its own folder, as its log said all along. The other gateway waits 180 s for the cable, and then fills that one by radio. The case watched until about that moment, so it failed whenever the refill came first.

**Fix.** The case keeps its timing, and fails if the stamp is called clear while the new archive lacks it.

**Checked by** a model that had not written the change. It noted that the archive is read after the answer, so a clear that came an instant before the refill would pass.
