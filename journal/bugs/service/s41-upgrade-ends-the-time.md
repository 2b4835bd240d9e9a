# S41: An upgrade ends the time of a mine with no feed

Found by a reviewer of the install guide (a model), as part of [S9](s9-restarting-every-daemon.md). An independent tester of the fixes (a model) saw the new era that followed start 521 s ahead.

## How it showed

Old and new daemons do not hear each other, so an upgrade is a restart of all. None had a time again without a new era, which started up to 11 minutes ahead.

## Cause

Earlier releases saved their instants against the wall clock, which anybody may have set, and only every ten minutes.

## Fix

Partly fixed. The shared page names the host's raw clock, and holds the last bounds on mesh time. A daemon that is killed leaves it behind, and the next release takes it for its recall. The time then comes back by itself, as after any restart.

A daemon that stops in good order removes its page. All that is left is dated by the wall clock. Trusting that turned time back 44 s in [T38](../time/t38-upgrade-believes-an-unwatched-calendar.md), and no file shows whether it was stepped.
The last trail could bound the last time given, but the old release loses its trails at a stop. So such a mine needs a new era.
Nothing can know better: a stop of 60 s, and one of 100 s with every clock set back by 40 s, leave the same files and clocks. The only proven bound is the host's uptime, and a margin of days is no time at all.

An era that followed at once started on the old ceiling, up to 11 minutes ahead, for good. The disk says that its ceiling is that rough, and the era waits until the calendars or feeds come near it, as it does for the usual half minute.
There is no time for as long, and `status` says how long.

An independent tester of the operator's tools (a model) found that a visit which runs over a ten-minute mark leaves two ceilings. The era starts on the earlier, and the later devices and their neighbours wait up to 11 minutes.

A tester of this fix (a model) found that rated mines had become worse. Nothing lowered their old ceiling any more, so an era in the same visit leapt up to 440 s ahead of two sound feeds.
The page is used for them too. With no page, a rated calendar that has run with no reboot brings the recall up to date.

An independent tester of the operator's tools (a model) measured two more limits of the page. An old daemon that has been alone for a minute has no interval to leave, so it waits for its rough ceiling too, as the last device of a slow visit does.
And nothing bounds mesh time but the cone of holdover while neither release has a quorum. That left 20 to 60 ms after a visit of 5 s, and 117 to 285 ms after one of ten minutes, which closed by 0.25 ms a second.

Another (a model) stopped the old daemons in good order, with rated calendars and no feed. The time came back ±1 s wide, 2 times of 2, and closed by 0.28 ms a second. With no page it is carried by the calendars, as through a blackout.

## Test

`Restart.AnUpgradeKeepsTheTimeByThePagesThatKilledDaemonsLeft`, `Restart.AnEraAtAnUpgradeOfRatedCalendarsIsNotMinutesAhead`, `CalendarTest.APageThatIsLeftGivesItsLastBoundsOnThisStartsCounter`, `Restart.AnEraThatFollowsAnUpgradeAtOnceWaitsForTheCalendars`, and for blackouts `Restart.AnEraThatFollowsABlackoutAtOnceStartsOnTheCalendars`; open: `Restart.DISABLED_AnUpgradeKeepsTheTimeWithNoPage`
