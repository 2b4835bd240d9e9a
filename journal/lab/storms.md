# Storms: judging a fall without having one

A storm copies every disk at one instant and leaves out 20 adjacent ones, which judges a fall without having one.

## The problem

Promise 4 says that a stamp outlasts a fall of 20 devices once it is a minute old, or once `get` calls it clear. Only the simulator checked that.
The witness in `tests/witness` never met default daemons, the library, a mirror or an inquiry's commands, and each case in `tests/bugs` has one fault at a time.

## Choices

| question | chosen | instead of | because |
| --- | --- | --- | --- |
| How is a fall judged? | freeze every process, copy all disks and archives, and later `collect` all but 20 adjacent disks | destroying 20 devices | that ends the run, and tries one place at one instant. A storm tries three places at two |
| Who judges the time? | the witness's `time_promises` | a second judge | it is already held to planted breaches |
| What do clients use? | the Python package and the commands | the socket | the witness has that, and users do not |
| Which losses are excused? | a stamp with one copy, on a lost disk | any with under three | storms lose only one disk in a neighbourhood |

A storm of 200 s takes seven to nine minutes, and judges about 20,000 intervals and 1,200 to 4,000 stamps.

## What it found

| seed | fault | why no single case had it |
| --- | --- | --- |
| 13, sleeping | `get` called a stamp clear whose copies spanned 17 devices. Two short far copies had gone the same way, and were added up | one side must be dead while a cut on the other heals |
| 12 | 259 stamps stayed exposed after a heal. The first cure left 7, and the second none | it needs a tunnel so short that the middle must copy both ways |
| 28 | after both cures, 17 to 117 stamps still stayed exposed in three runs of four. This is the open bug R172 | a cut must leave about 20 devices together |
| 12 and 13 | a device could not start after `collect --free` | it needs a far copy, then a collector, then a restart |

The first three showed only in mines with no gateway, which are a fifth of the seeds.

## Twists

Every storm was a straight tunnel of honest devices that stood still, while the far copy's hardest cases are headings and vehicles. `--with` adds a `junction`, an `era`, `vehicles` or `liars`.
They are drawn from a stream of their own, so a seed without them has the faults that it always had.

| question | chosen | because |
| --- | --- | --- |
| Where is a vehicle in a fall? | in every fall | a client cannot know where it is |
| When does an era excuse a failed stamp? | around the instant when that device changes over | a cut can hold an era back for minutes, and one excuse for the whole mine would hide the rest |
| Who may be flagged? | only the liars, whose own answers are not judged | |

Twelve such storms were judged, on eight builds. None had a wrong interval, a lost record or a false `clear`. Seed 305, sleeping, with vehicles and liars, has 24 devices and no gateway.
It left 19 of a vehicle's stamps exposed, for up to 324 s. Two changes to the far copy left 5 and then 8, at 80 to 100 s, which is still late.

## Wrong guesses

- A daemon that vanished in a pause looked like a crash in the event loop. The storm ran in the background, its shell had just ended, and the stopped process was sent SIGHUP.
- Fetching each record in turn took seven minutes on the sleeping radio, as `get` waits for a far holder's proof. They are now fetched side by side.
- The first heading was cut from the tunnel's own devices. That left a mine shorter than a fall, and 403 stamps that rightly never got clear. It is now added to the tunnel.
- Two storms with liars ended in a device that would not start. It was running, but the busy host had fallen behind after a blackout, and `meshtime-lab start` waits only 10 s.
- The sweep's test that every lie is drawn failed after a lie was added, so the new one seemed to be missing. In fact the longer list had given nearly every seed another lie, including the seeds kept for past failures.

## What it cannot see

- Only the sleeping radio has liars and vehicles. No storm has a loop, or more than one junction.
- Daemons on one host share one crystal, and a kill loses none of their unsynced writes. Only `--sleeping` tests drift and power cuts.
- A capture's bracket is tens of microseconds or more, so a gap that is wrong by less goes unseen. `tests/inquiry/test_pairs.py` has exact instants.
- The 60 s is judged only after 95 s with no fault, which the short storms of CI do not wait for. They judge `clear`.
