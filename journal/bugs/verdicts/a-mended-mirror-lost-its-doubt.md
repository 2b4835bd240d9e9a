# V3100: A mended mirror lost the doubt of damage

Found by a tester (a model), on real daemons.

**How it showed.** A mirror's archive lost a device's accusations, and was mended with its gateway out of reach. `compare` then gave a false order.

**Cause.** Its notes of how far it had read were taken for a new reading, though they were from before the loss.

**Fix.** The line `mended` has the digest of those notes, and they pay nothing until the mirror has written others. See [the rule](../../archive/what-a-mended-archive-is-owed.md#what-counts-as-payment).

**Tests.** `inquiry/mended_mirror_ends_the_doubt_of_damage.py`.
