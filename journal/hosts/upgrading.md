# Upgrading without a leap

A calendar is believed once for the state of 0.1, so an upgrade does not put the mine 20 minutes ahead.

**Status:** Partly replaced: since [the ceiling is never lowered](../time/saving-every-half-minute.md), a mine [goes through 0.4](../../docs/upgrading.md) to keep its time.

## Problem

Version 0.1 saved its time every ten minutes, against the calendar. Its rosters do not rate calendars, so they count as worthless, and the last time
that a device gave was bounded by the saved time plus 20 minutes. A chain of ten daemons that followed the changelog came back 1,099 s ahead of
true time, unanchored, with 25 days of slewing before it. The test passed, as it asked only that time never run backward.

## Options

| option | result |
| --- | --- |
| keep the safe bound, and say so | every upgraded mine loses UTC for weeks |
| have the operator rate the calendars first | version 0.1 cannot read that update, and the new version has dropped the instant by the time it can |
| believe the calendar once, for state of version 1 (chosen) | the same chain comes back on true time, anchored. A calendar that reads earlier than the saved instant still gets the 20 minutes |

The cost is one case: a calendar that is set back during its own device's upgrade, but not past the last save, gives too low a bound. Time then runs
backward only if the new era also starts earlier than the old time had got, which takes a mine that was ahead of its calendars and feeds.
