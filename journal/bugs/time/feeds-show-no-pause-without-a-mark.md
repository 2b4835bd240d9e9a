# Feeds show no pause just after a blackout, or where no fault is tolerated

Found by an independent tester of the clients (a model).

**How it showed.** A mine that had UTC but no time yet was paused for 10 s. In 3 runs of 12, plain devices flagged both anchors, and signed a false UTC for as long as they were watched. With `tolerated_faults = 0`, feeds never showed a pause.

**Cause.** The watch needed bounds on mesh time. And it was off with no tolerated fault, as one feed would then have moved the mine.

**Fix.** Without such bounds it takes them from its bounds on UTC, through the saved tie. With no tolerated fault it asks for two feeds, as elsewhere.

The first unit test passed unfixed, as it had the lab's ratings and fine feeds. With the daemon's, 13 of 80 timings kept a false UTC for 10 to over 99 s. With the fix, none of the 32 around those did for over 3 s.

**Test.** `Pause.IsShownToAMine*`, `Pause.IsShownByTwoFeeds*` and `time/feeds_show_no_pause_to_a_thin_mesh.py`.
