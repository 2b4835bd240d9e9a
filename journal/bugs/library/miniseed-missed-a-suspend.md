# miniSEED records kept their quality across a suspend

Fixed. Found by a tester that had not written the code (a model).

**How it showed.** A recorder's host slept for 10 s, with its digitizer. The next 2,500 samples were locked, with a quality of up to 83, and were 10.4 s out.

**Cause.** The timestamps' clock stands still in a suspend, so they agreed with the count. The daemon was starting again and refused each tie, so the old sample clock carried on.

**Fix.** At each timestamp the recorder looks at how long the host has slept. If that has grown, the suspend lies between the last look and this one. Two timestamps that may enclose it prove nothing, and a new stretch begins. It goes by when samples were taken, as those from before the suspend may still wait in the pipe.

**What remains.** A paused virtual machine shows on none of its clocks ([V433](../time/v433-paused-guest.md)). If its digitizer loses just the samples of the pause, the old stretch goes on until a tie has a time again. That is from reading.

**Test.** `clients/miniseed_claims_a_time_across_a_suspend.py`
