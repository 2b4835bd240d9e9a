# R3500: A lost issuer's clear stamps have no owner

**Open.** A tester that had not written the code found it, on daemons.

**How it showed.** With no gateway in reach, a stamp got clear with copies at devices 0, 2, 3 and 21. Device 0, its issuer, was destroyed. After 100 s there was no new copy and nobody reported exposure, and a fall on 2 to 21 took it.

**Cause.** The issuer's own copy is one end of the span. Once an entry is clear, the issuer relieves its holders of it, and only the issuer asks the far holder for proofs. So after its loss nobody watches those entries.

**The trial.** With [`HEIRS=1`](../../../experiments/last-copies/README.md), holders that miss a neighbour answer again for all that they hold of it. The case passes: the stamp had two more far copies within 41 s. But a holder is told only that an entry is clear, and not whether by archives or by a far copy. It cannot tell a destroyed neighbour from one beyond a cut, either. So every cut has a sealed section copy its neighbours' whole archived history again.

| 60 sleepers, for 800 s after a cut that destroys nothing | median current, seeds 1 and 2 |
| --- | --- |
| now | 0.85 and 0.88 mA |
| the trial | 0.99 and 1.09 mA |

New stamps were as prompt. That is with 40 minutes of history. A holder keeps up to 256 MiB of each neighbour's, which would take the batteries and the disks that must last 96 hours. So it was not kept.

**What to try next.** Have the issuer say how much of its log two archives have, beside how much is clear. Holders then inherit only the rest. That adds a field to the radio.

**Test.** `records/lost_issuers_clear_stamps_are_not_watched.py`, an expected failure.
