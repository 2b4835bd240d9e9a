# Checking a start, a first rate and a loss

The checker holds a mine's start, first rate and recovery to limits that a liar cannot excuse.

## The problem

A review wrote liars that found a datum. One started the mine 59 minutes ahead for good, and one moved its rate by 237 ppm. The checker
reported no broken promise for either. It also passed a run in which two deaths left the whole mine in holdover for six minutes.

Each check had an excuse that a liar could arrange:

| check | excuse | who could use it |
| --- | --- | --- |
| `dragged` | it needed 100 s of calm before the first fault, and stopped for good at the first disturbance | a liar that is there from the start |
| `no_service` | "tight" was three times the round before, which could be infinite or the liar's own doing | the same |
| `no_service` | an anchor that had returned excused everything after it | anybody, in any mine whose feed had once been down |
| none | nothing looked at the first time of an era, or at how long a loss left others wide | |

## The first rate

| option | verdict |
| --- | --- |
| Run the seed again without the liar | Not built. Another founder gives another first rate, and it cannot judge a run of processes |
| Hold later spans against the first calm one | Built. It sees a rate that goes on turning, but not one that was set wrong at once |
| Hold the rate against the crystals themselves | Built too. The rate is bounded from the narrowest intervals at the ends of 100 s, so a slew of `time` cannot mislead it |

The last needs an allowance, as an honest first rate is the mean of a sample: 6 ppm and three standard errors, about 20 ppm on 40 devices. So a liar that
sets the first rate 10 ppm off is still not seen. On `datum-of-two-rate.toml`, with the device of 56562c3, seeds 1 to 6 ended at 16, 8, 0, 126, -53 and 124 ppm.
The checker now reports the last three, and reported none before. After a disturbance, only the crystals' whole range can be asked for.

## The start

An era's first interval must touch what a sound device could believe: a calendar within its rating, a feed, or the roster's date. A later era may also carry on an earlier one.
Where only disks know that earlier time, the allowance is 1,500 s, so a smaller lie about a later era's start is not seen.
Folders of older versions do not give the calendars' rating. The first draft blamed liars in them for 63 to 477 ms, and the check now skips them.

## A loss

The first idea was to reuse `no_service`, with 120 s for each onset. An accident has three onsets in five seconds, so that allowed 360 s.
The allowance is now the union of the spans of 120 s. Service is owed only to devices that had it before, kept their boot, and stayed well linked to a
quorum of others like them. That leaves out blackouts and the far side of a cut with no list of cases.

Tightening "tight" caused two kinds of false alarm, in about 8 of 3,000 sweep seeds. After a blackout on calendars with a tick of 1 s, the mine-wide interval is wide
for many minutes whoever lies. With no calendars, there is no mine-wide time at all. In both the group interval is now judged instead.

## The sweep's eras

The sweep gave a new era after any restart on worthless calendars, which hid every failure to recover from one. It now runs without, and tries again with an era
only if the mine did not mend and the events left nothing that knew the time. Asking the devices whether they had lost it was rejected, as that is the word under test.
Two guesses were wrong at first. A feed that had been destroyed was counted as surviving, and so was a device that had been frozen for over a minute.

## Liars

The review's founder worked through a switch inside the device. The lab's builds its invitations from outside: it needs only its neighbours' boots, its calendar and its own disk.
Against the device of 56562c3 it moved the start in five of six seeds with calendars, and in one of six without. Inviting one neighbour instead of three was faster, but worked in none of four.

On the radio with channels, a stray frame meets nobody who is listening. So `replay` sends old frames in its own turn, `twin` works out its victim's next channel, and `drain` lets its own radio find its victim.
Spread over eight neighbours, a flood raised the worst current from 0.9 to 1.0 mA. Aimed at one, and eight times as large, it took that one to 2.7 mA.

## The sanitizers

At `-O1`, building the simulator and running 24 seeds took 27 minutes of CPU, most of it the compiler's. One file took 9.6 s at `-O1`, 4.7 s at `-Og`, and 6.3 s with clang at `-O1`.
CI uses `-Og` and 12 seeds. Those 24 seeds found nothing.
