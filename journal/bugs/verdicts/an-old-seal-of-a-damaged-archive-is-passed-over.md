# V2090: A seal that 0.7 made of a damaged archive was passed over

The fixer of [a bundle's doubt](a-bundle-dropped-the-doubt-of-damage.md) named it as a cost, and a tester (a model) showed it on the programs of 0.7.

**How it showed.** One device's rows rotted, and 0.7 sealed the archive. Nothing changed after that. But a new bundle had another root, which was not sealed, so it failed `audit --root` and carried no countersignature.

**Cause.** A fresh manifest has a `spoilt copy` for each journal with a loss. `tells_of_its_sources` wanted as many of each kind in the seal, though 0.7 never looked for these.

**Fix.** That finding lies beside the root, in both verifiers. It changes orders, and a bundle's maker needs no key, so it counts only if the root itself has the loss and the damage. The excerpt shows those sealed findings for that purpose. To excuse the seal would have dropped the doubt again.

**What is left (V3153).** A maker can leave the finding out, which gives what 0.7's own bundle gives. `inquiry/bundle_of_0_7_lacks_the_doubt_of_damage.py` shows that bundle. Its timeline is among what a verifier checks, and no key covers the finding, so a rule that refuses the one refuses every such bundle of 0.7.

**Test.** `inquiry/old_seal_of_a_damaged_archive_is_passed_over.py`.
