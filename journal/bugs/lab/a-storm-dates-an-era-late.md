# A storm dated a new era too late

Found by the test `promises_twists`, on an overloaded host.

**How it showed.** `not_issued`, for 18 stamps whose clients were told that the device had restarted for a new era. It had.

**Cause.** The storm dates that restart between its last question that showed no new era and the first that did. It took no answer for the old era. The lab had fallen behind, so the span began a minute after the restart.

**Fix.** That one failure is also expected before the span. To begin the span at the last real answer would have excused a device that hangs.

**Test.** `tests/promises/test_planted.py`. The kept record of that run now passes.
