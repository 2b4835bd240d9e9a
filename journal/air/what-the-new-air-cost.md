# What the new air cost

Trains and the first back-off made five cases worse, and showed that one seed near its limit proves nothing.

**Status:** A measurement of its day.

[Trains](trains.md), the new back-off and the [extra frames for time](time-is-never-starved.md) changed every seeded simulation. These got worse than in 0.4, and were listed as open bugs. [Counted rivals](counted-rivals.md) have since cured the first three.

| case | now | what was tried | bug |
| --- | --- | --- | --- |
| sweep seed 118, one slow channel | no time for 36 s of 210 | Pacing votes took that mine from sound on 0 of 6 seeds to 5 of 8, where 0.4 has 3 of 4. Its own seed passed, and failed again after an unrelated change | S22 |
| a blast on four channels | p99 wait of 17.6 s, where 15 are allowed | It passed after a change of contention that was tuned on its own seed, and failed after the next | S136 |
| `gateway-tunnel.toml` on one channel, at two stamps a second | p99 wait of 5.6 s, and 7 to 11 s on earlier builds, against 2.8 s | The cause was not found | S137 |
| a fall at four stamps a second on one channel | 4 to 96 old stamps lost, against 0 to 18 | Receipts now travel with their entries, which doubles the bytes. A trial without them lost none | R5 |
| two inquiries beside a broken crystal | 3 of 10,000 sound stamps have one witness | Their second holder was the broken device, which signs with no time. The code that chooses holders is as it was, so the old seeds were probably lucky. The test now allows for exactly that | V181 |

The lesson is in the first two rows. A case that rests on one seed near its limit flips with any change, so a mend that is judged by that seed shows nothing.
Such cases need a rate over many seeds, measured on the old code first.
