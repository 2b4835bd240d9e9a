# `verify` and `compare` were silent about an archive's damage

Found by an independent tester of the operator's tools (a model).

**How it showed.** An archive lost the file with a device's accusations. `compare` then gave its false stamp a wrong order, with no caution.

**Cause.** They asked only for findings on the issuer.

**Fix.** They give a caution if a file is lost, or damage has cost part of a neighbour's journal. With no survey, every device counts as a neighbour. The stamp is then judged as one with no archive is, so V445 applies. To doubt every stamp would let one bad sector void a whole inquiry.

**Cost.** In an archive that was ever damaged, they judge the neighbours too.

**Test.** `tests/bugs/inquiry/damage_hides_an_accusation_in_silence.py`.

**Since then.** `compare` now [gives no order](../../archive/one-verdict-for-every-reader.md) there.
