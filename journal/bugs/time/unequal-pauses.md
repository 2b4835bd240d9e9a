# Pauses that differ lose the time, and pass a wrong stamp

Both are fixed. The first was found by a tester that had not written the code (a model), and the second by making the rig's pauses differ by 2 ms from guest to guest, as real ones do.

| how it showed | cause | fix |
| --- | --- | --- |
| After a pause of 10 s beside rated chips, no time for 710 s | Links showed the differences first. Each device dropped its saved instants, and wrote that before its chip was read | That write waits 4 s, and for as long as a leap is being ruled on. A chip that shows a pause within 30 s brings the instants back, widened |
| A stamp that was 10 s out had no caution | Every device blamed its own counter, so nobody was flagged, and only a pause that chips or feeds showed went into the journal | A host that can be paused journals a fault of its counter, unless its neighbours have run on, and so will flag it |

The rig's equal pauses had hidden both. With no chips or feeds, links show such a pause, and the mine then has no time. So the cases in which only chips or feeds may show a pause keep theirs equal.

At first every fault was journalled. That put in doubt the stamp of a sound device that had the same number on another branch of the roster, as such a note names only a number. It still would after a pause of both.

**Cost.** For 4 s after a fault of its counter, a host with a rated chip still has on its disk the instants from before.

**Test.** `LeapWatch.PausesThatLinksShow*`, `time/uneven_pause_loses_the_time_beside_rated_chips.py` and `time/stamps_just_after_an_uneven_pause_pass.py`.
