# A past reading that grew 5% wider

Open, and not reproduced without real daemons. Seen twice in storms of faults, by testers that had not written the code (models).

**How it showed.** One capture was answered 5% wider the second time, with no restart between, and in a later storm one 9% wider. No answer was wrong.

**Attempt.** Seven timekeepers went through restarts, cuts, lost feeds and forecasts for 200 s, on 40 seeds. About twice a second, one was asked again about a reading of the last 110 s. Wherever both answers had an interval, the widths were equal to the nanosecond. The suspect had been the packing of old bearings, which drops baselines.

One way remains, by reading. A client's first answer comes from the shared page, and a later one from the daemon. If a round had just begun, they rest on different grounds, and either may be the wider.

**Test.** `Timekeeper.APastReadingKeepsItsAnswerThroughAStorm`, with four of those seeds.
