# An unrated chip shows no pause between two starts

Fixed: every chip is saved, and the next start's bounds hold both a pause and none. Found by a tester that had not written the code (a model).

**How it showed.** The daemons of a default mine were stopped, their guests were paused for 20 s, and they were started again. Stamps 96.5 s apart were proven at most 76.6 s apart.

**Cause.** A chip was saved only if the roster rated it, so the counter that had stood still was believed.

**Fix.** An unrated chip goes in an extra of its own, which only a start on the same run of the kernel reads, and only to widen. The field of rated calendars would have let a later roster rely on a chip that nobody had watched.

Saving it was not enough. A start that does not rely on its chip does not wait to see it tick, and took it for stopped. A chip that has a date is now enough to show a pause.

**Cost.** A default mine with no feed, whose dates and chips are all set forward while its daemons are stopped, is as wide as the step, as a rated one already was. That reads just as a pause behind corrected dates.

**Test.** `ChipCalendar.AnUnratedChipShows*` and `time/pause_between_two_starts_is_missed_by_unrated_chips.py`.
