# Running one mine on many threads

Regions with their own clocks run one mine on many threads, with the same output on any number.

## The problem

The real device code costs about 0.55 CPU seconds for each simulated second of `reference.toml`: on one thread that is 1.8 times
real time, against a need of 5, and `six-hours.toml` would take hours. The simulator's own share, taken with a protocol that does
next to nothing, is 0.2 us a reception on 161 devices and 0.45 us on 4,100. So tuning it could not help, and threads were needed.
The output must not depend on their number.

Carrier sense has no lookahead: a frame that starts now holds back a neighbour now. A device's state cannot be copied, so nothing
can be rolled back.

## Options

| option | why not, or what it gave |
| --- | --- |
| Lockstep windows of the least frame delay | Not built. A window of 200 us holds 1.6 frames of the whole mine, less work than a barrier costs |
| Wider windows, with frames handed over at each boundary | Not built. It delays every beacon by milliseconds, and the sweep of beacons is what is being measured |
| Regions with their own clocks | Chosen |

A region may run up to the earliest instant at which another could start a frame into it. That is the least, over the other's
devices, of a device's next step plus its hops to the border times the least delay of a frame. Most of a region is several hops from
a border, so this is milliseconds ahead. Each device sees the same things in the same order as on one thread, so the division can
follow the number of threads freely, and a test compares several divisions.

The least delay of a frame is that of an empty one, which leaves little lookahead. So a short frame is handed over as late as one of
128 bytes would be, with its true timestamp. That is up to 1 ms harsher than the model needs, and never kinder.

## Measurements

Few cores were free, so the ceiling was measured on one thread that timed each region's shift and replayed them on imaginary
threads (`six-hours.toml`, 45 to 57 s). This leaves out contention for the lock.

| devices in a region | imaginary threads | 64-byte floor, every region scanned | 128-byte floor, waiting lists |
| --- | --- | --- | --- |
| 96 | 20 | 6.6 times | 11.0 |
| 48 | 20 | 11.3 | 14.1 |
| 24 | 20 | 14.7 | 17.5 |
| 24 | 32 | 18.1 | 21.1 |

With 24 devices a shift lasts about 18 us. Scanning every region for work took 2 to 3 us of that under the lock, which alone
would cap the gain below 10. Now a region that must wait is looked at again only when the region that held it up moves, which takes
0.6 us.

On real cores of a busy machine, the first 70 s of `reference.toml` took 42.2 s on one thread and 10.6 s on six.
With 16 threads allowed on 2 cores it took 27.1 s, because the number in use follows the measured speed.

## The cost of one thread

With a scheduled link layer on 16 channels, `perf` put 31% of `working-district.toml` in the lab's own code, spread over functions that each touch one
station's memory. Four frames in five reached a radio that was asleep or on another channel, and each still cost a step.

Timings on the shared machine varied by half from run to run. So these five programs took turns on one core, for the first 10 s of that scenario, and again on a second core.

| each on top of the last | CPU seconds, user and system |
| --- | --- |
| before | 12.7, 13.5 |
| no step for a frame that the receiver is sure to miss; the lab's share falls to 27% | 11.1, 11.6 |
| `-fno-semantic-interposition`, and no long doubles for a counter under a day old | 10.3, 10.9 |
| huge pages for the heap | 8.8, 9.1 |
| a larger cache of freed blocks, and the heap grown 16 MB at a time | 8.6, 8.8 |

The answers were the same, byte for byte. Sharing a core empties the caches, which may flatter huge pages: on cores of their own they gave 20 to 24%.

## Wrong guesses

Huge pages were expected to help, as a device costs 2.5 times more in the large mine than in the tunnel. They made no difference
(10.8 s either way on four threads). With the later device, they do: see above.

Real signatures make the first 120 s of `one-tunnel.toml` cost 21.2 CPU seconds in place of 1.5, so a keyed hash is the default.

## A lookahead that was too long

Counting the radio's time to react as lookahead left every output file unchanged on three mines, and we took that for proof. Then the test that divides a mine in several ways failed once under load, and passed eight reruns.

An answer is timed from its question's arrival. A short queued frame is handed over up to 1 ms after that, so its answer can start at the very instant of the hand-over. We had added the reaction to the hand-over.
A region now asserts that no frame reaches it after it has run past that frame's start. That failed on the first run, where comparing outputs had failed once in some dozens. With the reaction counted from the arrival, twenty runs of twenty pass.
