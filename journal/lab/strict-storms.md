# Storms that judge something

A storm fails if any check has judged nothing, as four once passed on emptied archives.

An independent reviewer of the tests (a model) emptied every archive in a storm's record, and CI's storms still passed. They had 20 or 30 s of calm, and four checks need up to 120.

Those checks now count what they judge, and a storm fails on none: the old settings did, with `not_clear`, `not_archived` and `in_one_archive` at zero. Every storm has 130 s, and two more cover the surface and a blackout with no gateway.
The excuses for liars, erasures, lone copies and restored archives were narrowed, each with a breach planted just outside it. All five storms then passed.

An expected failure also fails on any broken promise that its bug does not name.

With over 700 tests, two share each core. Three would have been about 45 busy cores of 32. Tests that hold real processes to a width or a wait run last, on a quiet machine.
