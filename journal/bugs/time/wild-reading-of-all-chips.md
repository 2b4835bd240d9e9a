# One wild reading of all chips costs the time

Fixed for leaps of over a day, and for any that is backward. Found by a tester that had not written the code (a model).

**How it showed.** Six chips read a year ahead for 5 s. The mine lost its time, and a sound stamp was doubted.

**Cause.** Two chips that leap off their dates were a pause at once. By the code, chips that read behind and came back were also a leap onto the date, which left the mine as wide as the error.

**Fix.** A leap of over a day must last 12 s before the device hears of it. A chip that comes back within 12 s to where it fell from has not leapt.

While it lasts, a wild reading is just what a pause would give. Waiting on every leap would have tripled the seconds of wrong answers after an ordinary pause, so only those that are unlikely to be one wait.

**Cost.** After a pause of over a day, answers are wrong for 12 s longer. The journal puts those stamps in doubt. Chips that all read under a day ahead for some seconds still cost the time.

**Test.** `ChipCalendar.AWildReading*` and `ChipCalendar.AChipThatReadsBehind*`.
