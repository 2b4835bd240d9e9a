# Saving the time every half minute

The time is saved every 30 s and its ceiling is never lowered, for about 100 MB of writes a day.

## Problem

A disk knew the last time given only to ten minutes. Taken as it stood, that put a new era up to 11 minutes ahead, for good. So three rules lowered it, by the era's date, by a calendar and by feeds.
Each of them turned time back: [T16](../bugs/time/t16-era-date-lowers-the-ceiling.md), [T50](../bugs/time/t50-calendars-set-while-off.md) and [T40](../bugs/time/t40-mended-feeds-turn-time-back.md).

## Options

| option | outcome |
| --- | --- |
| Keep ten minutes, lower nothing, and wait | A mine has no time for up to 11 minutes after each blackout that needs an era |
| Save at a clean stop | Does nothing for a kill or a power cut |
| Save every 30 s, and lower nothing | Chosen. It was [once rejected](passing-the-last-era.md) for its flash writes |

The ceiling is then at most 48 s past the last time given. A new era may start 30 s behind it, and waits for a calendar that is up to 30 s further back. So it starts on the calendar.

Within an era, a device waits for its ceiling after a reboot, unless its lease is exact and mesh time at its start was past its recall. A lease becomes exact over a minute after a blackout, which is longer than a recall can hide.
So one device that reboots in a running mine waits no longer than before, and nor do daemons whose counters ran on.

A first version also waited for a time that a broken counter had given, which could be a day ahead. A recall is marked when the counter is found broken. One that is saved, and loses power, in the seconds before that is still waited for.

## Cost

- 2,880 writes of about 120 bytes a day, where there were 144. With their syncs, an idle daemon writes 84 to 114 MB a day (`bench/flash.py 240 1 1`), where it wrote 24 to 30. The simulated current is the same.
- After a power cut of a few seconds, the first time comes up to 48 s after the cut.
- A disk must save within 15 s, not 30, or it counts as an old one. One that has been full for a minute is sure to be old, where it had minutes of luck.
