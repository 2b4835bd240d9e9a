# A pause that feeds show is missed, or leaves no time

Found by independent testers of the core and of the time's fixes (models), and by trying pauses of 0.3 to 10 s on daemons.

## How it showed

All guests of an anchored mine were paused. After 1.2 s, all stayed tight and wrong. After 2.4 s, some had no time for five minutes, and then took the wrong one again. After 10 s, the far end of a thin tunnel never noticed.

## Cause

[The first fix](feeds-show-a-pause.md) asked for 1.5 s, and held a claim that was a round old against the present, so each device had another threshold. And a device that noticed dropped its bounds on true time, which were all that could tell the next.

## Fix

The threshold is 80 ms, but for a second near a date for leap seconds. Each word is held against its own arrival. A device that has noticed tells a mesh time that has passed, and two such words are as good as two feeds.

Placing a word by its link would be finer. But two anchors that were paused alone would then stop the whole mine, so it was not built.
Words alone still missed 0.3 s, as the survey took the new true time first and replaced the tie. So its result is checked too.

Under 80 ms, voters could not refuse the old time. That is left in V433.

## Cost

About 15 bytes in each beacon for 38 s after a pause. Two feeds that both step ahead by 80 ms, which is beyond the assumptions, now cost 20 s with no time. Devices of 0.5 pass nothing on.

## Test

`Pause.*`. In `time/`: `feeds_do_not_show_a_short_pause.py`, `pause_of_seconds_splits_the_mine.py`, `pause_of_a_thin_tunnel_is_not_mended.py` and `news_of_a_pause_stops_short.py`.
