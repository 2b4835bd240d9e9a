# Checking the leases

Reading found six faults in the leases. Models and random tests found no wrong answer that it had missed, and now guard the rules.

The sweep had run hundreds of seeds on the lease protocol with no wrong answer. But a voter that breaks its pledge shows there only if it is the one
sound voter that two quorums share, and nine others are faulty. So each owner of state needed a check of its own.

## What found what

| fault | found by | shown by |
| --- | --- | --- |
| After a restart, merely considering its old group freed a voter for any other | reading | `voter_test.cpp`, and the model's `NO_MEMORY` |
| A line told 30 s early was believed 20 s later, and stayed fresh into the next liar's turn | reading | `peers_test.cpp`, and the model's `NO_LEAD_WHEN_TOLD` |
| An undertaking, widened for the calendar's tick, was then taken as leave to vote | reading | `durable_state_test.cpp` |
| A write that failed was assumed not to have landed | reading | `durable_state_test.cpp` |
| A line stayed fresh by reading slow | reading | `footing_test.cpp` |
| In a datum of two, a liar and a wrong calendar could set the mark | reading | `footing_test.cpp` |
| An heir on its parent's very course got no date for an exact lease from its first votes | a test of width | `margin_test.cpp` |

The random tests of the voter found the first again by themselves, at the 53rd seed. Neither they nor the models found a wrong answer that reading had missed.

## Why the tests know the real time

Comparing a grant with the voter's own bands would repeat the voter's arithmetic. `test_group.h` keeps each member's true clock and every piece of its line, so
`test_lease.h` can ask the only question that matters: does one time line keep both grants?

Of 36 changes made to the source to break a rule, 33 failed a test at first. The others needed scripted cases. Random groups never bend between two exact surveys, and
are never a whole calendar tick apart, so a voter that ignored the tick merely refused to vote.

## How large a model

| voters | groups | restarts | result |
| --- | --- | --- | --- |
| 3 sound, 1 faulty | 2 | no | 123,006 states |
| 1 | 3 | yes | 265,331 states |
| 2 | 2 | yes | 990,025 states |
| 3 sound, 1 faulty | 2 | yes | past 1 GB at 7.6 million states, with no error |
| 3 sound, 1 faulty | 3 | no | not finished in 25 s |

So quorums and disks are searched apart. That loses little, as any two leases are joined by one voter. Letting members hold every vote ever sent, in place of
modelling loss and delay, only adds leases, and needs no channels.

## A second review

A model that had written none of the code read the bound against it at `ef37992`, and then tried each doubt in the simulator, on 21 devices.

| tried | runs | result |
| --- | --- | --- |
| liars in turn, one in each neighbourhood, with shifts up to 40 µs, false tips of 1 µs to 2 ms, false tags and false names | 60 | nothing |
| three eras in each run, with every kind of calendar, blackouts, cuts and one lost disk, after the ceiling was mended | 80 | nothing |
| the sweep, from seed 770001, on the same code | 250 | nothing |
| feeds that die before a cut, a delay or the loss of two members, at `1800560` | 40 | nothing |
| eras on both sides of a cut, scripted | 11 | backward, in three ways |
| a counter 1.8 to 12 ppm out, until the feeds are lost | about 50 | wrong bounds on true time, from 2.2 to 3 ppm |
| a counter's step, while its device's frames are late by more | about 55 | wrong intervals of every kind |

The liar with false tips was a scratch one: none of the lab's own lies about a tip or a name. Enclosed beacons, lines that are passed on before joining and `on_calendar` were read, and had no trial of their own.

Two faults are [mended](passing-the-last-era.md), and are in `scenarios/faults`. The rest were [mended later](a-fault-that-no-link-shows.md).

### A fault that no link shows

The argument assumed that a broken counter is either seen or harmless. But a link shows only a step that is larger than its round trip, or a change of rate above about 3 ppm.
What the device carries on its own counter then stays wrong after its 60 s: the mark of holdover, and the bounds on true time. A ruler's baseline probably does too, as it is up to 54 s old and can rest on a frame 24 s older.

| design | of the 40 in `late_steps.py`, broke a promise | cost |
| --- | --- | --- |
| `ef37992` | 13 | |
| `1800560`: stale bounds on true time go by the ratings | 11 | wider bounds on true time |
| `ef37992`, and a link is a witness only while both its sides say something new | 10 | not measured |
| `ef37992`, and links and measurements are dropped when on every link one side has said nothing new for 11 s | 3, all steps under 1 ms | p99 at 80% load goes from 59 µs to 15 ms, and holdover at 95% from 0.06% to 18%. At half load it costs nothing |

Late frames look just like such a step, so the last design drops sound measurements on a busy radio. It is the one to build on: it might drop only what no news renews, which would cost little while feeds and a lease are live.

The cure for the slight fault leaves a gap when the feeds are lost by a cut: 6 of 12 such runs still missed, by up to 40 µs for 2 s. The likely cause is that a forecast takes the device back to grounds that have the old rate.
If a bearing itself dropped its baseline for readings 54 s on, forecasts would foresee that. This was not tried.

### A lost disk and two eras

A device that has lost its disk learns how late its time was from its neighbours. If that time was of an era that they never had, nothing that it can reach knows of it.
So "never backward" fails with one old or empty disk, a cut, and a new era that started minutes ahead. No cure is known, short of starting no era ahead of its date.
