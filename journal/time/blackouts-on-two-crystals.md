# Hold each vote to the chip's measured course

A voter saves how its chip runs against its counter and checks each vote against that, which took Linux daemons from 418 and 447 s after a blackout with no feed to at most 226.

## The problem

Five daemons with the default ratings had a group and a lease within 20 s of the power's return. All the rest was its margin, of about 100 ms, which closes at 275 ppm once the forgotten pledges have ended, 64 s after the start.
So each millisecond of doubt is 3.6 s. The simulator never showed it, as its calendars share their counters' crystals.

| a voter's doubt, in ms, mostly by calculation | before | now |
| --- | --- | --- |
| its last pledge ran on by a counter that may be 400 ppm from the next boot's | 25 | 25, or 17 after two minutes off |
| ticks were seen up to 6 s before | 5 | 2.4 |
| a trimmed chip's steps | 16 | 8 |
| ticks placed by polling, and room for them to move | 18 or more | 2 |
| the pledge's own width | 4 | 4 |
| the undertaking's spread, after ten minutes off | 27 | 5 |
| a chip that is 40 ppm from its counter, likewise | 24 | about 1 |

Most of it was room for what a voter *might* have granted with no further write. A voter can check that, where it had only allowed for it.

## The rule

Each write holds a *course*: bounds on the chip less the counter, and the chip's measured gain. The undertaking gets a second, narrow spread of 8 ppm. A vote leaves only if, for every row that may be on the disk:

- the pledge, widened by how far the chip has left that row's course, is within the narrow spread;
- the host's note of its other chips and its date is still the one in that row;
- the undertaking is under 50 s old, or the pledge is a round shorter: 42 s for 62.

Otherwise it writes first. It also writes whenever the chip leaves the course. The host polls faster as a tick is due, which places it within a millisecond in about ten reads.

## Why no interval can miss

The measured gain ρ is never assumed to last, and [a young one is capped](../bugs/time/young-measure-of-a-chip-leaves-a-margin.md). A wrong one only makes the check fail, or the next group's time further off.

Let e be the last tick that the voter saw before its last check, and b the tick that the new start sees. Let V be the chip from e to b, and the new counter from then on.

1. By the check, the pledge is within the narrow bounds on the old counter, and the chip at e is on the course. If the chip was set or had strayed, either that was added to the pledge, or a later row has a course that holds.
2. The pledge ends at most L after the check, and e is at most 6 s before it. Over that span V and the old counter are both rated, so they part by at most 400 ppm × (L + 6 s), and one step.
3. A trimmed chip is within one step of a clock that keeps to the rating, so two of its readings are out by at most one step together. One used to be charged at each end. That also covered a chip which takes two steps the same way within seconds, but such a chip is outside its rated offset.
4. On V, the bounds run at the old rate less ρ. A pledge that ran on for x has left that line by ρx. The bounds are moved by ρL, and a shorter x has 400 ppm × (L − x) to spare, which is more as |ρ| ≤ 400 ppm.
5. A pledge that ended earlier leaves mesh time free to follow the bounds. That needs a slope within the steering limit, and any excess is added to the spread.
6. L is 63 s within 50 s of the undertaking, and 43 s after that. A full pledge that is long over may have been 400 ppm × 20 s further off. That is allowed for, less what mesh time could make up between its end and now.

So at every instant up to the end of the last possible pledge, the restored bounds hold a time line that kept every pledge. That is all that a margin needs of an undertaking.
The wide spread and the old bounds on the calendar are still saved and checked. So a start by a counter that ran on, and a reader that skips the course, are as safe as before. Rows of 0.6 have no course, and get the old allowance.

`ChipCourse.NoChipDiskOrBootMakesAVoterForgetAPledge` holds this to true time on 20,000 seeds, with clocks at the ends of their ratings, chips that turn, step and are set, and writes that fail and may have landed.
It failed without each of six terms and checks. It did not fail without a seventh, that a course which is renewed during failed writes binds later votes too.

## Results

Seconds until all of five daemons are within 200 µs, by `tests/bugs/time/_blackout_on_daemons.py`, on a host with a load of about 55 on 32 cores. The chips are emulated, and long blackouts are a leap of the chip.

| off for | before | now |
| --- | --- | --- |
| 5 s | 418 | 219, 223, 226 |
| 5 s, and one disk is emptied | | 222 |
| 5 s, after a shutdown that may have set the chip | | **276** |
| 60 s, with a chip 30 ppm slow | | 210 |
| nine or ten minutes, with a chip 40 ppm fast (0 before) | 447 | 194 |
| 15 minutes | | 18 |

Seven timekeepers on 48 new seeds, with an empty disk or a chip that was set, and a device with a false memory of the time or no voice, took at most 233 s where all crystals were within 25 ppm. Within 80 ppm, one seed took **247**, and the rest at most 236.

## What was tried

| step | seconds, with crystals within 25 ppm and those faults | outcome |
| --- | --- | --- |
| The course, with a spread of 5 ppm | 251 at worst, after nine minutes off | Daemons took 220 to 226 |
| Move the bounds by ρL, where they had been widened by it | 250 | Kept. The first try moved them by ρ(L + 6 s), which the seeded test refused |
| Half the room around the course | 248 | Undone. Ticks scatter by more, so voters wrote every four seconds |
| Shorter pledges on a stale disk, and 8 ppm | 226, and 208 after nine minutes | Kept |
| A roughly placed tick does not displace a fine one | not in the unit test | Kept. On the loaded host, one voter in five had saved 4 ms for 1.2, and daemons took 235 and 246 |

| not built | why |
| --- | --- |
| Rate the chip's wander, so that it carries a rate from one boot's counter to the next | It would save 90 s, but assumes more. A trimmed chip's rate can change by 130 ppm from one minute to the next |
| Count the kernel's uptime as time with no votes | A container can have a boot id of its own, and the host's uptime |
| End an undertaking with the ceiling that neighbours' disks hold | Those neighbours may stay off, so an interval would rest on who comes back |
| End forgotten pledges on the grid of rounds | It gains 10 s on average, and nothing at worst |

My wrong guess was that 90 s could be reached. A voter cannot tell a blackout from a failed disk and an instant reboot. Under a rating of 200 ppm that alone costs 64 s, and 92 more to close, or 44 and 62 with the shorter pledge.

## Cost

With a rated chip of its own crystal, a voter whose disk fails has less room. In the unit test a mine stays tight through nine minutes of that. But such a voter stops sooner if its chip takes a step of trim, or parts by 15 ms from the host's date or another chip. That takes five minutes at 50 ppm.
A voter that restarts on a disk which cannot be written does not vote at all. Both cost only width, and only where too many disks fail for a quorum.

## What is left

A second chip and the host's date are tied to the first with 15 ms of room, which is 55 s wherever a start must go by them.
With no calendars, and feeds that failed before the power did, mesh time's distance from true time is simply not known to better than the counters' rating, so that wait of up to twenty minutes stands.
