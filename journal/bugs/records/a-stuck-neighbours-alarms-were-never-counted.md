# A stuck neighbour's alarms were never counted

On a disk that is short of room, each issuer's alarms get a share. Nothing was ever counted against it, so one stuck neighbour could fill the disk until readings were refused.

**How it showed.** The share's own test had passed by luck: a receipt failed by another bug, which ended its loop early. It failed once [that](a-holders-receipts-failed-for-hours.md) was mended.

**Wrong guess.** That the two thresholds are equal on a small disk. Printing them showed that they were far apart, and that the count stayed at 0.

**Cause.** The bytes were counted only if the disk was crowded, which depends on how much is lent. That was asked in the middle of a log's update, while the log is counted out, so the largest borrower seemed to hold nothing.

**Fix.** It goes by what the last run found.

**Test.** `Room.AStuckNeighboursAlarmsLeaveSomeForReadingsAndForOthersAlarms`.
