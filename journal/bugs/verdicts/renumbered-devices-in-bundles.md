# Bundles went wrong for a device that a merge had renumbered

Found by an independent tester of the inquiry (a model), in two forms.

**How it showed.** A bundle listed a retry at the time of the retry, with no other try, while the archive knew that the event came earlier. Both verifiers passed it. And the second verifier refused an honest bundle of a renumbered device.

**Cause.** An excerpt is cut one number at a time, and the cutter skipped tries under any other number. The second verifier also counted the dated stamps of the number's other holder, which the first passes over, so their counts of stamps with no time differed.

**Fix.** Each number's cutter takes all that events with tries under several numbers rest on. Passing needs between cutters would be exact, but they run side by side, and such events are few. The second verifier passes over unselected issuers at the same point as the first.

**Cost.** A bundle of a renumbered device can carry some entries that it does not need.

**Test.** `tests/bugs/inquiry/bundle_misses_a_try_under_a_former_number.py` and `bundle_of_a_renumbered_device_is_refused.py`.
