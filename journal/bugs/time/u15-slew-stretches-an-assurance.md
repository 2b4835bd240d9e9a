# A slew stretches an assurance

Mostly fixed. Found by reading, by a tester that had not written the code (a model).

**How it showed.** A daemon that is held up leaves its clock at the last rate, and an interval is stretched to hold `time`. Six timekeepers whose feeds stepped by 1.6 to 13 ms broke 23 of 221 assurances so, by up to threefold. The answers were right.

**Cause.** The clock aims two rounds ahead, and counts on being turned again.

**Fix.** During an assurance it takes only rates that keep it inside the assured bounds to the end, were it never turned again. A new assurance turns it at once if need be, and waits up to 20 ms for a turn that is yet to come. A forecast also leaves room for a bend that the lines are known to take.

| rule | broken assurances | seeds |
| --- | --- | --- |
| none | 23 of 221 | 1 to 24 |
| safe rates | 4 of 221 | the same |
| and room for half of a known bend | 0 of 221, and 3 of 1,357 | the same, and 25 to 174 |
| and where no rate serves, the one that comes nearest | 2 of 2,738 | 1 to 300 |
| and room for all of the bend | 5 of 2,742 | 270 to 570, of which those past 300 were new |

To publish when the slew ends, and have the clock turn then by itself, was not built. A library of 0.7 would go on at the old rate, and then see time step back.

**What remains.** S2105. On seed 71 the assured interval itself moves by about 170 µs within two seconds, with no bend of the lines. The running clock must follow that, and a daemon that is held up just then keeps the rate, which is 100 ppm out. So the guess that half the room was too little was wrong: seeds 71 and 278 miss with all of it. Letting the clock stay outside the interval there, by as much as the forecast has to spare, is untried.

**Cost.** A slew is gentler while something is assured.

**Test.** `Assurance.AClockThatIsBeingSlewedStretchesNoOutlookBeyondIt`. Open: `Assurance.DISABLED_NorDoesOne*`.
