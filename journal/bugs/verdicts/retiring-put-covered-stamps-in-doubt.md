# After retiring, a bundle called covered stamps a thief's

A cover's proof is now made from the shelf. If that is away, `bundle` exits 1, and `attach` brings what it needs.

**How it showed.** A device whose start began in retired segments was revoked with `--all`. A bundle of a recent span exited 0, and said that a thief may have made its stamp. `attach` of that span brought nothing, and `export` wrote no cover. A tester that had not written the code (a model) found it.

**Cause.** A proof needs the hashes of the whole run, and one that could not be made was left out in silence. `attach` followed covers only from retired segments.

**Fix.** `CoverBook` opens the shelves when a proof is wanted, and only then, so a timeline does not read them. `attach` also follows each cover that has a stamp of the span in the archive. To follow every cover would have been simpler, but would bring back a year of segments for any span.

**Cost.** Such an export reads that device's entries on the shelf.

**Test.** `archive/retiring_puts_covered_stamps_of_a_bundle_in_doubt.py`.
