# A bundle's maker could rewrite a sealed caution

Found by a tester that had not written the code (a model).

**How it showed.** With no key, a maker put a finding beside the root that ended "its time is certain". It took the place of a sealed caution in the CSV and the page, and both verifiers passed the bundle under the true root.

**Cause.** Any text with the opening of the caution on last stamps might lie beside any root, as seals of 0.6 lack that finding and look just like those of 0.7. A row shows one finding of each kind.

**Fix.** It must have the exact words, and name no entry that has a sealed finding of its kind. That still let a maker add or drop the true words on any other stamp. So manifests are now of version 4, which says that the writer looked for last stamps, and nothing may lie beside one. Under an earlier root both verifiers say that this is unchecked.

**What was not done.** Showing both findings would have changed the rows of sound bundles of 0.7.

**Cost.** Sealing an archive of 0.7 again gives a new root, though nothing has changed. Its old seal still holds. Beside a root of 0.3 or earlier, the words of a doubt are still free.

**Test.** `tests/bugs/inquiry/bundles_maker_rewrites_a_caution.py`.
