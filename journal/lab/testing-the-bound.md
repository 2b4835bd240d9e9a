# Testing a bound that the emulated mine never strains

Each step of the bound is tested on clocks at their ratings, which caught 11 of 13 planted faults and now catches all.

**Problem.** A simulated run with no broken promise says little about the arithmetic of a bound. The mine uses half the
rated wander, and every frame takes longer than the floor, so a missing tick or shock hides in the slack.

**Choice.** Test each step alone on clocks that sit exactly at the ratings, with no extra delay. No step failed. To see
whether the tests could fail, 13 faults were put in, one at a time: a tick, a later shock or a third of the wander
left out, the best edge for the second best, a condition dropped from the cover rule, and so on. The tests caught 11.
The two that passed, the tick of a feed's pulse and the sign of an outlook's margin, each got a test that now catches it.

**Fuzzing.** The guess was that liars' numbers would overflow somewhere. They did not: the decoders' limits held.

| method | inputs | faults found |
| --- | --- | --- |
| five parser targets, libFuzzer with ASan and UBSan, 222 to 343 s each | 22 million | 0 |
| `liar` and `forger`, the same way, 342 s each | 1,927 | 0 |
| the same two on unguided random input, with overflow checks only, in mines of 6 and 14 devices | over 17,000 | 0 |
| reading the code as an opponent | | 4 |

Whole mines run at 3 inputs a second under libFuzzer, which is too few for its guidance to matter. Unguided and without
ASan they ran at 38. The four faults were all in the rules, and none in parsing:

- A lying member could get two first certificates for one charter, and so two time lines under one group's name.
- It could admit an anchor from the far future, after which voters refused every anchored certificate.
- It could bend a sound member's line as well as its own counter, and so widen every interval.
- A liar that named a new start every few beacons was never flagged.

Bending one field at a time found none of them. Most need two steps that fit each other, or a proposal that comes at just
the right moment.
