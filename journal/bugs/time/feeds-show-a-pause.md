# Feeds show a pause, and are not heeded

Found by an independent tester of suspected faults (a model).

## How it showed

All guests of an anchored mine were paused for 10 s. They said `anchored` for 25 s more, and then stayed tight and 10 s behind, slewing for what would be ten hours.

## Cause

Each anchor was flagged for its leap. Nothing held true time against the tie.

## Fix

Two words that true time is 1.5 s further ahead than the tie allows are a fault of the counter, flagged or not. The mine then starts again on the feeds. At first an anchor fell silent as soon as it knew, before anybody else had its word. It now tells for three rounds. And in a tunnel, the first to know came back into the old group, pledged to it, and then refused the new one. So for five minutes a device keeps no bounds, and gives no time, behind what the feeds showed.

Still open, as V433 and V434: between waking and the first frame, pulse or reading of a chip, the device is in the very state that it was in before the pause. So any rule that withholds an answer there withholds it always. With none of those, that lasts until its bounds run out.

## Cost

Two feeds that leap ahead together, which is beyond the assumptions, now move the mine at once, as a restart would. It cannot come back but by slewing. That is T2103.

[Allowing for such a leap](../../../experiments/time/allow-for-a-leap-of-the-feeds.patch), as for one of the chips, was tried. Bounds then hold both times, but only until the same feeds settle the pause, so the time line leaps all the same. And an interval missed true time after a real pause, which fails `Restart.FeedsThatShowAPause*`. To keep both, no feed could ever settle a pause, and one of 10 s would leave an anchored mine wide for hours. Nor can chips that did not leap deny the pause, as a guest's chip may stand still with it. Take a mine whose guests and chips all stand still for 10 s, and one whose feeds all leap 10 s ahead. Every counter, chip, pulse and frame is the same afterwards. The first is owed true time, so the second gets the feeds'.

V434 cannot be answered with "unknown" either. A mine that is paused whole, with no feed or chip, reads exactly as one that is not, at every instant. So it would have to decline every gap in every such mine.

## Test

`Restart.FeedsThatShowAPause*`, `time/feeds_show_a_pause_of_all_guests.py`

Open: `suspects/paused_guest_signs_wrong_times.py` (V433), `suspects/paused_hypervisor_gives_a_false_gap.py` (V434) and `Restart.DISABLED_TwoFeedsThatLeapTogether*` (T2103).
