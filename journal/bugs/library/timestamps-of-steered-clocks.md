# Three faults in placing a driver's timestamp

A reviewer found the first two by reading, and a tester the third. Both were models that had not written the code.

| fault | cause | fix | test |
| --- | --- | --- | --- |
| One of `CLOCK_BOOTTIME` from before a suspend was placed too early, by the whole sleep | Today's total of sleep was subtracted, and the result fell in the earlier start | Each start notes the total at its origin. If that has grown, the timestamp is refused | `Timestamps.OneOfTheBootClockFromBeforeASuspendIsRefused` |
| A span could miss when calls were minutes apart | The tight bound assumes at most two changes of rate between two readings. The daemon reads every second or two, and a client only when it is called | Across more than 10 s, the plain bound is used | `ClockHistory.BoundsHoldThroughAnyChangesOfRateBetweenReadingsThatAreFarApart` |
| The 128th of a buffer's timestamps was ±115 ms wide | Each call added a reading, and only the last 128 were kept | 128 older ones are kept too, spread evenly over 150 s | `ClockHistory.ABurstOfReadingsLeavesThoseAroundOlderTimestamps` |

**Cost.** A program that calls less often than every 10 s gets 23% of the timestamp's age, where it got 0.15%. `CLOCK_MONOTONIC_RAW` has no such cost. The limit of 10 s is a judgement, and was not measured.

The newest 128 readings are not thinned, so that the daemon's own frames are timed as before.
