# Two far holders made a pair, though they never held the stamp together

A device reported two stamps as spread that had never been. A pair now counts only once the first holder has spoken after the second got the entry.

**How it showed.** `sweep --accidents --seed 1`, at 0ae03186: an exposure went unreported for 25 s, just after a heal, in an unsurveyed loop with liars. It stopped showing when the seeds moved.

**Wrong guess.** Everything pointed at the map: lists learned during the cut, or a liar's. A trace showed that the map was right, and dated from 14 s.

**Cause.** The issuer lay less than a fall from either end, so its stamps needed both. One end took them at 151.97 s, and was destroyed at 152.2 s. The other took them at 162.8 s. A holder that had answered in the last 15 s was not asked again. `get` was right throughout, as it asks both afresh.

**Fix.** The ledger notes which places await a holder's next word, and they are not proven until then. Any answer about that log will do, so a busy issuer pays nothing, and an idle one asks after 15 s. A shorter grace would only have made the fault rarer. The old trial also put the holder's whole history in doubt while it lasted, and missed places that were learned from a proof's answer.

**Test.** `OldWord.OfAFarHolderMakesNoPairWithOneThatGotTheStampLater`.
