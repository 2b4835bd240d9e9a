# V2090: A seal that 0.7 made of a damaged archive is passed over

It is open. The fixer of [a bundle's doubt](a-bundle-dropped-the-doubt-of-damage.md) named it as a cost, and a tester (a model) showed it on the programs of 0.7.

**How it showed.** One device's rows rotted, and 0.7 sealed the archive. Nothing changed after that. The seal and 0.7's bundles still verify. But a new bundle has another root, which is not sealed, so it fails `audit --root` and carries no countersignature. `bundle` says so.

**Cause.** A fresh manifest now has a `spoilt copy` for each journal with a loss. `tells_of_its_sources` wants as many of each kind in the seal, though 0.7 never looked for these.

**What would not do.** To excuse the seal would drop the doubt again, as an excerpt goes by its root. The finding must lie beside an old root, as those of last stamps do, in both verifiers.

**Test.** `inquiry/old_seal_of_a_damaged_archive_is_passed_over.py`.
