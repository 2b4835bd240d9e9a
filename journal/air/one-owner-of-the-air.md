# One owner of the air

One layer schedules all traffic, with cells and channels by each device's own uptime. The rival never synchronized on the working radio.

**Status:** Partly replaced: [trains](trains.md) and [counted rivals](counted-rivals.md) took the place of its transfers and back-off.

## Problem

Each kind of traffic had its own schedule, retries and budget, all on one channel. Alone, each met its figures. On the radio of `working-district.toml`, with switching
times, fades, interference past hearing and work that takes time, commit `ad544fb` never synchronized: 2.98 mA, stamps waiting 16 s at p99, and 2.3% of them archived.
That is the rival design, calls in shared windows. It is [kept as it was](../../experiments/air/README.md).

## Choices

**Whose clock.** Shared windows went by group time, which jumps just when news must travel. Cells and channels go by each device's own uptime, and beacons carry 16 bits of it.

**Beacons.** A timed frame is dropped one time in ten by other traffic. A queued one waits instead, but delays the beacons behind it, and on a jammed channel waits for ever.
Three timed attempts on three channels fit the slot that we already had. In a calm mine 86% of turns are heard, and nearly all of the rest is the link's own loss and fades.
Two fixed channels for beacons would have needed a list of jammed ones, and agreement on it.

**News between turns.** With no shared windows, it goes to each reader by itself. This was the hardest part, and a cold start failed four times before it worked, on one tunnel of 161 devices:

| version | what happened |
| --- | --- |
| greet every neighbour after each move | 25 frames a second for each device, four greetings in five unanswered, and no group after 100 s |
| one greeting for all, in a cell of the sender's | the same. Every device had started at the same instant, so all cells coincided. A cell's phase now comes from the device's number |
| news takes no sequence number | better, but 60% of echoes were long. An echo of a beacon that had waited in a queue broke the guess behind short echoes, for 64 rounds |
| long echoes only for those | beacons still served one to three readers. Bounds of 7 ms took 35 to 48 bytes at 16 ns, so readers went stale, which made beacons longer and bounds wider |
| wide bounds sent coarsely | synchronized at 64 s |

We twice blamed the MAC for what was the beacon's format. Counting the bytes of each field found it in a minute.

**Back-off.** First we guessed that it was too timid, and made it bolder: 26% of frames were answered, not 33%, and no more messages got through. Counting each frame's fate showed that 35% of
first frames collided, as several senders aimed at one cell. An alert device now has four times the cells, and collisions fell to 18%.

**A blast**, on 91 devices with two junctions, as the wait in ms at the median and p99, over two seeds:

| | median | p99 |
| --- | --- | --- |
| back-off for each receiver only | 2,915 | 7,839 |
| and a burst can turn round | 2,588 | 6,173 |
| and the whole device listens for longer after a failure (chosen) | 2,048 | 4,236 |
| the same, resting 2.5 times as long | 2,074 | 5,026 |

A device makes only about seven contacts a second when all are busy, almost whatever their length. So what is left is for the log, which must gather more stamps into each.

**Receipts.** The model had the issuer fetch them, as holders collide at its cell. Here the issuer is alert until they come, which cost no new kind of frame. We did not build fetching.

## One channel pays

The old design sent an entry once, to both holders, and the receipt was the only acknowledgement: three frames. Acknowledged unicast takes eight. On 16 channels that is
affordable. On one it collapsed. Waits in ms, one seed, for a blast among about 70 and 40 devices:

| | 1 Mbit/s on mains: calm p99; blast p99 | 802.15.4 on batteries |
| --- | --- | --- |
| `56562c3` | 35; 408 | 428; 3,811 |
| the design for 16 channels, unchanged | 78; stamps in doubt | never tight |
| the device backs off as failures rise | 110; 2,728 | 2,876; stamps in doubt |
| overhearing, awake while stamps are out, and bulk held to a ninth | 57; 2,215 | 568; 7,474 |
| stamps gather for longer when neighbours' are overheard | 88; 1,780 | 784; 7,706 |

Asking before each frame, as 802.11 does, did nothing on the mains radio: a queued frame cannot be held back once the radio has it. Answers that sense the air were better
there than immediate ones, which collide. The next thing to try is one transmission for both holders.

On mains with a slow radio, 20 devices in one room sent 85 record frames a stamp, and half of all frames collided. Each kept bulk to a ninth of its own time, and twenty ninths is more than a channel.
Stretching that rest as frames fail took the median wait from 1.6 s to 0.4 s. Three and eight times the stretch gave 0.3 and 0.24 s, but starve far copies. Our first version also slowed a sleeper that sends
to a gateway on mains, and two tests of uploads caught it.

## What the whole mine showed

We tuned on the district, and ran the whole mine only at the end. That was a mistake. The calm figures carried over: 176 µs and 0.89 mA. Recovery did not. After a blackout at full load the mine needed
five minutes, at 5 to 8 time frames a second, and on one channel a blast took 13 to 16 s where the small tunnel had shown 7.

We have not traced the whole mine. On 161 devices and one channel, a late lease turned on doubled votes, which cost five times the frames and not two, since every relay doubles. Those then made the next lease late too.
We would look there first, and would hold records back while a device has no lease.

## Wrong guesses

- That beacons of two frames could go, as untimed messages. With frames of 80 bytes, 5 of the sweep's first 200 mines then stayed wide.
- That a link's delay does not matter to a schedule. A bad link is 300 us late one way, four times a cell's guard. Senders now learn it by trial.
