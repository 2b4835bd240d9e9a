# A gap to a stamp just after a blackout did not say that it rests on calendars

Found by an independent tester of the inquiry (a model).

**How it showed.** Of about 200 stamps in the first 6 s after a blackout, which `reconcile` had dated, 27 had the basis `mine-wide` against one from before it.

**Cause.** A stamp names the last blackout that calendars bridged. These were made before their devices had heard of it, and naming none was read as "there was none".

**Fix.** Under battery calendars, a stamp with no time that names none may follow any. Taking the seam from a note's landmark was the finder's idea, but trails are landmarks too, and have none.

**Cost.** A stamp from the first seconds after one device's reboot also gets the basis `calendars` against stamps of other groups. The gap is the same.

**Test.** `tests/bugs/inquiry/gap_across_a_blackout_hides_its_calendars.py`.
