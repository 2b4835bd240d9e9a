# Two thousand new seeds on 0.5

Of 2,000 new seeds on 0.5, 14 broke a promise and 5 failed otherwise. No interval was wrong.

**Status:** A measurement of its day.

## Problem

The aim was that of 2,000 new seeds of [the sweep](../../docs/sweep.md), none breaks a promise, and at most four fail otherwise. **Both are missed: 14 break a promise, and 5 fail otherwise.**
Another 17 have stamps that take over a minute to get clear on a slow radio. That breaks promise 4 too, though it fails no seed.

    meshtime-lab sweep --seed 5500001 --count 2000

That was c538c090, with each seed in a process of its own, and none cut short. Of 11.2 million answers and 848,000 stamps, no interval was wrong and no record lost. Nothing crashed.
Two later cures, both among far holders, have not had the 2,000.

## Each failure

| seeds | what happens | cause | bug |
| --- | --- | --- | --- |
| 5501169 | A device says for 90 s that nothing is exposed | See below | cured |
| 5500040, 5500492, 5500514, 5500578, 5500725, 5500820, 5500903, 5500906 | Stamps are exposed for over three minutes. In 5500578 and 5500903 devices also have no time | Full air, on one or two channels of 250 kbit/s | R220, S22 |
| 5500712, 5500773, 5501415, 5501855 | Stamps are late on a fast radio, the first of each by 1 to 8 s | Each has a liar, heavy loss or an outage. Not traced further | R221 |
| 5501492 | A sleeper's clock that leapt five hours is flagged after 71 s | It looks like T10. Not traced | T10 |
| 5500120, 5500402, 5501329 | Stamps are not issued | The first passes without its 42% of other traffic. The others have three stamps a second on one or two channels, with interference from twice the range | S22, S183 |
| 5501252 | One device stays 0.85 s wide | Its counter leapt, and it never blamed itself. By the flags, it met its neighbours again one at a time | S220 |
| 5501741 | A vehicle has no time for minutes | See below | S221 |

**A holder that owns up.** A far holder that kept nothing failed its first proof, but its answer no longer listed that entry. `HolderWatch` took that for an honest loss, ended the trial, and counted the next copy as sure for two minutes.
A plain tunnel with five such liars showed it on two seeds of three. Now a holder stays in doubt until it gives a proof, and two failures in a row end its use. Seed 5501169 is left with one stamp that waits 136 s.

**Lines that go round.** Among lines with one knee, `is_newer` in `groups/peers.cpp` compares serials round a circle. A young datum had stated nine, and a vehicle's neighbours had told it 2, 8 and 10. Each is newer than the one before, and 2 is newer than 10.
It took them in turn until the member's `LineRation` was overdrawn, within a second, and so ignored that member for four minutes. No cure was tried. The order must have no circle, or a member must move its knee before it has used half of the serials.

**Full air.** The stated capacity takes no account of interference from beyond the range, or of other traffic, and leaves little for a backlog.
- 5500514 spends about 250 frames on each stamp that it gets clear, and so clears little more than the one a second that comes. Without its events, two other seeds leave none stuck.
- 5500492 has its time, and leaves no stamp stuck, if interference reaches no further than the range.
- In 5500725, twenty devices on mains stay congested for five minutes. Each sends 7.3 frames a second for the time, against 3.4 afterwards, and a third of receptions collide.

## Found on the way

Before that, about 2,450 other seeds from 4100000 on were run on builds from 4544e5d2 on, and 145 with `--installed`. The last all passed.

| seed | what it showed | outcome |
| --- | --- | --- |
| 4100167 | A liar claimed encores on a radio with none, and its own MAC divided by zero. That ended a sweep about once in a hundred seeds | cured |
| 4100235 | The checker gave a way out to stamps whose only disk was already destroyed | cured |
| 4100097 | Devices went back to a datum with one member dead and one on another time | cured |
| 4100541, 4101158, 4101904 | Exposure was not said: beside a loop, a lying holder, and a holder that had lost its disk | cured |
| 9215, 4100462 | No time on one channel | Both get it now, though not on every seed |
| 4101524 | Most stamps are unissued with 40% of other traffic and 1 ms of delay, and none without either | S22 |

For 9215 and 4100462, each change below was tried by itself. This is the share of answers that were synchronized from 350 to 470 s, over five seeds of each.

| change | share |
| --- | --- |
| none | 28% |
| votes are never doubled | 47% |
| a drowned channel lends 3% of its air, not 15% | 60% |
| stamps get a quarter of their air under strain | 66% |
| rests are forgiven only beyond ten times as long | 76% |
| a channel counts as drowned sooner | 79% |
| **rests are forgiven only beyond four times as long** | 87% |
| the last two together | 76% |
