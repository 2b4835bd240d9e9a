# Keeping a client's time from running backward

A note for each thread keeps a client's time from falling, at about 90 ns a call on up to four threads.

**The problem.** Clients compute the time from an outlook in shared memory. When the daemon slows its clock, a reader follows
the old outlook until the new one is published, and so can be ahead of the next reader. The client test that publishes
outlooks 100 us apart shows the step. The target for `now` was 100 ns.

**Options.**

| guard | whole call, 1 / 2 / 4 threads, ns | the guard and a clock read alone, ns |
| --- | --- | --- |
| one shared word, raised by every call | 135 / 259 / 384 | 42 / 204 / 465 |
| a note for each thread, gathered when the line changes | 87 / 89 / 92 | 38 / 39 / 41 |

The first column is `bench_now`, and the second is `experiments/ratchet`; both on a shared Xeon virtual machine. The second row's
whole call also builds the answer in the caller's storage. That, not the guard, is the gain with one thread: the compiler
copied each answer twice with wide loads just after writing it with narrow stores.

The notes won. Along one straight line, time rises with the counter in every thread, so threads need to hear from each other
only when the line changes, a few times a second.

Not built: a ceiling leased a few microseconds ahead, which would make time jump at each new outlook; and a guard in the
daemon, which cannot know how late its own write will land.

**Wrong guesses.**

- Tuning for newer processors, or not zeroing the copy of the page, looked worth 15 ns each. They gave 0 to 4. The second
  stayed, with a cheaper name for the line, because a busy machine pushed the call to 96 ns and more.
- The first version withheld an answer whose interval ended before the floor. During a slew the interval is stretched just to
  the clock, so a step of a nanosecond would have read as `unsynchronized`. Now a step of up to 1 ms is absorbed, and only a
  larger one is refused.

The floor must be read before the counter. Otherwise a thread that is preempted between the two takes a time from a later
instant, and has to widen its interval by the whole delay.
