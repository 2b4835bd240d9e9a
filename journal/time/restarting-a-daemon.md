# Restarting a daemon

Evidence in shared memory dates captures across a restart, and an answer spans both groups in a hand-over, so restarts cost about 10 µs.

## Captures from before

A capture is a reading of one start's counter, and the next start refused it. With no reboot, both count the same clock of the kernel's.

| design | verdict |
| --- | --- |
| Carry the new start's first bounds backward | Not built. Lines reach back only 20 s, and a lease says nothing of the time before it. Both verifiers would need a new rule |
| Keep the boot, and resume its log | Not built. A restored disk would then fork that log |
| Save evidence on the disk | Not built. It changes every round, and would wear the flash |
| **Keep each second's evidence in shared memory** | **Chosen.** The next start moves it below its own zero, and the record is an ordinary one with a negative counter |

It takes 150 kB, and outlives a kill. A device that takes its answers back empties it. Neighbours have dropped their links to the old start, so none vouches for the instant.
An inquiry must not date a start by such a stamp, or it would find that two starts overlapped.

`trace` then found too few trails for three such stamps of eight. It looked for the links of the start that had signed, and those begin after the event. It passed only where they began within a minute, under the same datum.
The stamp now also signs the capture as it was taken, in the row that a late retry already had, and `trace` goes by that start's links. They come from the neighbours if the disk was wiped.
Working the old reading out from the stamp's own time would need no row, but would check that time against itself.

## Restarts in turn

Seven real daemons, restarted one after another, were 3.3 ms wide for 12 s, where they have 45 µs. Eight simulated hosts had 3 to 15 ms on seven seeds of eight. A list of every vote showed three causes.

| cause | cure | seeds with a lasting margin |
| --- | --- | --- |
| Old pledges were dropped only when voting under an exact lease. A group that is handed over at once never sees such a vote | Drop them in any round | 5 of 8 |
| Voters restarted just after a hand-over, on disks that still bound them to the parent | Vote again as soon as it has settled, and wait for that before stopping | |
| A member asked to leave just as votes were cast. Half granted 47 s and half 62, so the lease ended before their pledges | Do not first ask within a few seconds of a vote | 0 of 16, with the row above |

Heirs also prefer devices that have started more lately than the member who leaves. What that gains alone was not measured.

The seven daemons are now tight 5 to 7 s after each start, and no other's median over ten seconds rises by half.

## The last margin

Medians hid a peak (S181). For about 1.5 s as the parent's lease ended, every daemon went from 45 µs to between 240 and 310. That was the heir's margin, which cannot begin to close until then.

| idea | verdict |
| --- | --- |
| Members state the margin again at the last moment | Not built. One that did so by chance still had 115 µs. It is at least the two groups' half-widths together, which is three times the usual width |
| The three that stay keep the very same lines | Unsound. If one of them lies, the two groups' times are the medians of different threes, and differ by as much as the other two do |
| Take a mark just as the lease ends | Not built. Its cone grows at 681 ppm, and the margin closes at 275 |
| **Answer with the span of both groups' intervals** | **Chosen.** The margin counts the links' doubt twice over, and the span counts it once |

That is sound if no other lease pulls mesh time away. Leases need only be joined in pairs, by the voter that they share. The span holds the parent's time, and it holds the heir's, which every other pledge of such a voter can reach.
Votes already said so, and lines now pass it on in one bit. A member that sets it falsely gains less than one that forges an exact lease, which the lab has. The model holds with it, and fails under `NO_SOLE_PARENT`.

| peak half-width, µs | calm | before | now |
| --- | --- | --- | --- |
| the middle of eight simulated hosts; two seeds before, five now | 42 to 48 | 184, 283 | 48 to 54 |
| any of seven daemons as a lease ends, ten readings a second | 52 to 74 | 239 to 311 | 51 to 79 |

Forecasts take no credit for it, as the parent's lines could give out at any instant of one.

## A datum that walked

Restarts in order along a tunnel pushed the datum ahead of them, from devices 0 to 3 as far as 3 to 6. Device 0 was then a hop further off, and went from 37 µs to 59 (S182). A new member is now one that hears the leaver, if there is any.
The case had also counted a daemon's own first seconds as a widening. It takes 5 to 7 s to pass 200 µs, and up to 10 s more to come down to the others.

## Not cured

A member still takes about a minute to stop. Members that are killed in turn leave margins of milliseconds, as any loss in a hand-over does (S101).
