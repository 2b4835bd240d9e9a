# O2811: A damaged segment needs room in the temporary folder

Found by reading, and now shown. It is open, and no fix was built.

**How it showed.** With one bad sector in a segment and a temporary folder that is missing or too small, `timeline` exits 2 and names that folder. With room, it gives the sound rows.

**Cause.** A reader may not change the evidence, so it copies the file and salvages the copy, and each reader does so for itself. Salvage in memory would need 2 GB for the largest segment, and an archive's own folder may be read-only.

**Test.** `tests/bugs/archive/damaged_segment_needs_room_in_tmp.py`, an expected failure.
