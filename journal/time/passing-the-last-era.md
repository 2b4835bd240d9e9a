# Never backward into a new era

A new era starts at most 30 s behind the last, and a device in doubt waits that out.

**Status:** Partly replaced: the time is now [saved every half minute](saving-every-half-minute.md).

## Problem

A device must not give a time in a new era that is earlier than its last in the old one. It took a ceiling from its disk, which is written every ten minutes. That failed both ways:

- An old or empty disk gave no ceiling, so the device could run backward.
- With no calendar, the ceiling was 20 minutes ahead. A device that had been off while the era changed waited 18 minutes. If it happened to found the new group, it put the whole mine 18 minutes ahead.
  On 100 real daemons after a power cut, each had a different ceiling: 30 still had no time after 170 s.

## Options

| option | outcome |
| --- | --- |
| Write the disk every 30 s | The wait falls to a minute, but it is about 12 MB of flash a day (estimated), over the limit of 10. Does nothing for a lost disk |
| Neighbours raise their lead caps to cover the old era | Uses what exists, but a neighbour knows its lead only once it has the new time, which is when the device sets its clock too |
| Neighbours tell their ceilings | Needs 56 s of slack on top, as a device answers for that long alone. Does not shorten a device's own ceiling |
| Make the new time provably no more than 30 s behind the old, and have anybody in doubt wait that out | Chosen |

Members refuse a group that is founded further behind. Those who changed era while running know the old time exactly, and say with one bit that it carried on; two of them let a neighbour ignore its disk, and pass that on. After a
blackout nobody knows, so all devices now write at the same multiples of mesh time. They then have the same ceiling, and the founder's leap clears it for everybody.

The cost is 34 s before the first time of a device that starts in any era but the first with no time on its disk. All 7 sweep seeds in 8,000 that stayed waiting now mend.

## What is left

If two parts of a mine lose power at different times, the founder's ceiling is not the other part's. A device there is safe by its own disk, and only by that.

## A counter that nobody saw

The same sweep showed that "a neighbour is heard" was taken for "the counter has not jumped". A link that began after the jump shows nothing. Now a link must reach back to the last one. Saved instants had the same
hole, as the calendar was read once, at the start. Reading it in every round closed that, and also gives a device its calendar back after a fault in its counter. Finding the edge of a whole-second tick by
those readings was tempting, as it would cut 40 minutes from a blackout with no feed. But a Linux host's calendar is the system clock, which was set from the chip once, and would show an edge that means nothing.

## What a fresh review found

The bit spoke of one era and the next, but waived a ceiling from any older era. Two cut-off sides that each had two new eras then sent eight devices with good disks back by 503 s. A ceiling is now waived only if it was made from the era just before.

A counter that ran 2.6 ppm out of its ratings just as the feeds died left a wrong rate in the bounds on true time, which nothing renewed. They now widen by the ratings alone after 54 s: 24 ms in ten minutes, not 5.
A step that is smaller than a link's round trip is still not seen. Counting a link as a witness only while both its sides say something new cured 3 of 13 such cases, and was not taken.
