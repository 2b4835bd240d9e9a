# A young measure of the chip's rate leaves a margin after a long blackout

Found by CI, in one run of `time/blackout_of_an_hour_stays_wide.py`.

**How it showed.** The mine is usually tight 15 s after its start. In one of 40 copies it was 107 ms wide, closing at 200 ppm. With 60 copies on six cores, 22 were 15 to 722 ms wide.

**Wrong guess.** That the power had failed before the voters' undertakings had an end, as in [another bug](long-blackout-in-the-first-lease.md). Copies of the disks, taken at the power cut, all had one.

**Cause.** Those disks gave the chip's gain as anything from −400 to 400 ppm, where it was 0. A voter measures that from the first 20 s on, when one tick that is 8 ms late, or one rated step of trim, is 400 ppm. An undertaking is carried through a blackout at that rate. After an hour, voters' memories were up to 2.9 s apart, which is more than mesh time had been free to move. No interval was wrong.

**Fix.** A measure is believed up to 1 ppm for each second that it spans. One step then counts for at most 90 ppm at any age. A crystal within 50 ppm is still known in a minute. One at the end of its rating takes seven, and meanwhile costs more writes. Of 60 copies on the same six cores, the widest was then 0.8 ms, three seconds after its first time.

Taking a step's size off every measure was not built: it would hide a usual crystal for three minutes, and bias it by 2 ppm for good.

**Test.** `ChipRate.OneStepIsNeverTakenForALargeRate`.
