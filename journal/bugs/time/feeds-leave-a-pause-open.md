# Feeds do not settle a pause that has been allowed for

Fixed: feeds are held against the time that stood still, and not against bounds that already hold the pause. Found by a tester that had not written the code (a model).

**How it showed.** Feeds came back a minute after chips had shown a pause of 8 s. The lease was lost for 200 s, and the mine stayed 5 to 10 s wide. A pause between two starts left an anchored mine with no time for five minutes, and then ±20 s.

**Cause.** Feeds showed a pause only if true time lay beyond the device's bounds. In the first those held it. In the second they had been made from the feeds themselves. So groups were founded on the old time, and the voters refused them.

**Fix.** While a pause is open, the device's guess is what is tested. After a restart, so is what the counter carried. Narrowing the upper edge by the allowance was the first idea, but bounds close with time, so it would have found pauses that never were.

**Cost.** One more probation, of 10 to 20 s.

**Test.** `LeapWatch.FeedsThatReturn*`, `time/returning_feeds_leave_a_paused_mine_seconds_wide.py` and `time/pause_between_two_starts_stalls_an_anchored_mine.py`.
