# The two verifiers differed on accusations

Found by a tester that had not written the code (a model), in three ways.

| the second verifier | because |
| --- | --- |
| passed an accused device's false stamps, which had only group time | it matched flags on mesh time alone |
| refused a sound bundle, with a flag just after a new era | it ignored eras. This is the likely cause of the two bundles from storms that once failed, which were not kept |
| doubted sound stamps that a convicted holder contradicted | it never set a receipt aside |

**Cause.** It had a short rule of its own, which was meant to doubt only what the first surely would.

**Fix.** Three patches would have left it blind to forks, backdating, clones, admitted faults and unordered tries too. So it now follows the same rules throughout, for archives and bundles: `when.py`, `spells.py`, `flags.py`, `counters.py` and `judge.py`. A refused stamp's line has its id.

**Cost.** About 700 more lines of Python. It still reads no checkpoint, seal or retired segment, and does not notice damage that may hide a flag.

**Tests.** `test_both_verifiers.py`, and every stamp in `test_any_accident.py`.
