# A shared air between processes

Each process runs the radio's model for itself, so no host's delay enters a timestamp.

**Status:** Partly replaced: [lockstep](late-hosts.md) took the place of its last section's waits, and the hosts' clocks are [kept together](faults-of-hosts.md).

## The problem

The radio model is one medium: a sender defers to any frame that it can hear, and two frames that overlap at a receiver
are both lost. In the simulator one event queue decides that. Between processes nobody sees everything, each wakes late by
an unknown time, and some neighbours are on other machines. None of that may enter a timestamp, or make the air kinder.

A wake-up is also the main cost. With a stand-in timekeeper that only sent 280-byte beacons and checked no signature,
a device process still used 0.10% of a core, at about 20 wake-ups a second. `perf` put 43% of that in two kernel
functions, for waking a task and switching to it. The goal for a whole device is 0.15%.

## What was kept

Each process runs the world's own `Radio` for itself, and every instant comes from the model. A process that wakes late
sends a frame whose start lies in the past. Carrier sense then has one extra rule: it also defers to a known frame that
starts *later* and would overlap. Without it, lateness would turn deferrals into collisions.

A neighbour must know of a frame when it starts, and gets its bytes only when it has arrived, some 2.5 ms later. Both
ways of doing that are built, since only the first works between machines:

| `one-tunnel.toml`, no stamps, 90 s, run side by side | CPU, median | collided | handed over late, mean |
| --- | --- | --- | --- |
| datagram at the start, and the receiver holds it (9 hosts on loopback, `--placement spread`) | 0.288% | 1.09% | 1,092 us, of which 1,000 is deliberate |
| a mark in shared memory at the start, datagram at the arrival (one host) | 0.235% | 0.60% | 209 us |

The second wakes each of eight receivers once instead of twice, and the sender once more. It also takes the air with
a few stores to memory, where eight datagrams take long enough for a neighbour to start in between. That is the likely
cause of the difference in collisions, but the two mines' schedules differed too.

The marks are only advice. Every datagram repeats its envelope, so a ring that overflowed during a pause, or a writer
that was killed half way, costs nothing but a deferral. No process ever waits for another.

## What is left unfaithful

A frame can be handed over before its receiver learns of one that overlapped it, if the other sender's process is late.
Rather than assume that this is rare, each radio counts it, as `misjudged_share`: 4 in a million for `one-tunnel.toml`,
and 534 in a million for 4,100 processes on an overloaded machine, where 2.6% of frames did collide.

Between machines it is worse than was expected. The guess was that a 1 ms hold would cover the error in the hosts'
offsets. Their clocks in fact drifted up to 15 ms apart in 900 s, and with every neighbour on another host 0.5% of frames
were misjudged. More collided too, as senders could not sense each other: 2.5%, against 1.4% by district in a shorter
run with no burst. The world defines the offsets as fixed, so they are reported and not steered.

## Not built, or dropped

- One process that routes all frames would be exact, but adds a hop and a wake-up to each, cannot span machines, and
  is a master in a test of a masterless system.
- Announcing a frame's start while it is still queued would save the sender a wake-up. Neighbours would then defer to a
  frame that is not yet on the air, which the model does not allow.
- Pinning neighbours to one core looked as if it should remove most of the cost of waking. On a busy machine it gave
  0.177% against 0.192%, and batch scheduling 0.168%, in one 30 s run each. Pinning would also put a whole burst on one
  core, so neither is used. By then half of a device's time was in libsodium.

## A harsher radio

Channels, switching and detection times, interference from beyond range, fades and work that takes time came in at `ad544fb`. With the
new keys at their defaults, `field-tunnel.toml`, `one-tunnel.toml` and `faults/stale-ring.toml` gave the same rows as before, byte for byte.

The device of that commit, which uses one channel and no timed frames, never synchronized on `working-district.toml` (seed 1):

| figure | result |
| --- | --- |
| synchronized answers; groups in the one part | none; up to 53 |
| group half-width, p50; answers that are group tight | 47 us; 76% |
| stamp wait, p50 and p99; p99 in the blast | 661 ms and 16.0 s; 19.7 s |
| stamps in the archive | 2.3% |
| current, median and p99 | 2.98 and 4.83 mA |
| time frames a second, of a budget of 2 | 2.5 |
| of frames in range: heard, asleep, collided, faded, lost, deaf | 40%, 29%, 24%, 3%, 2%, 2% |
| promises broken | none |

That looked like a fault in the new model, so the keys were switched on one at a time. The mine was `one-tunnel.csv` with that radio, an anchor
and 8 stamps a second, from 250 to 400 s, on seed 1:

| keys | half-width, p99, us | stamp wait, p99, ms | median current, mA |
| --- | --- | --- | --- |
| none of these | 164 | 387 | 1.09 |
| `switch_us` and `detect_us` | 161 | 451 | 1.41 |
| `interference_m` | 171 | 505 | 1.12 |
| `faded_share` | 179 | 395 | 1.30 |
| `work_takes_time` | 163 | 843 | 1.17 |
| all four | 61,470, with 72% in holdover | 1,565 | 3.35 |

Each alone is borne, and together they are not. Which pair does it was not measured.

Where the model's words leave a choice, these were made:

| question | choice | why |
| --- | --- | --- |
| Do waking and switching add up? | No, the longer counts | A radio locks onto its channel as it wakes. The sum would cost 150 us more for each span |
| Is a radio deaf after it sends? | Yes, for `switch_us` | The turnaround takes time both ways, and an answer's gap allows for it |
| A timed frame is due during a reception on another channel | The frame leaves, and the reception is lost | A timed frame never waits |
| A queued frame would run into the device's own timed one | It waits | Any driver can see that coming |

## Slots on a busy host

A slot has 300 us of notice and an answer 392 us. A busy host is later than that, so real time would drop nearly all of them.

So a late process gives its device each frame and timer as of its own instant, in order. The device's time only goes forward, and jumps to the present
for a client, a disk result, or after 50 ms.

An answer can still be made after its slot, when the question came late. Dropping it would stop all exchanges between distant machines. Backdating
it whole would let it arrive before what it says was known, which no bound allows for. So it takes the air in its slot, and arrives as much later as it was made.

That was not enough. A device's own timer overtook frames that the host had delayed, so it gave up on answers that were on their way, and its retries made
the host later still. Now a timer waits for any frame that was sensed and should have arrived, and 4 ms for an answer to begin.

These are single runs of 13 devices for 70 s, on the district's radio with 1 stamp a second and an early version of the scheduled link layer. The machine had more work than cores.

| run | tight answers | stamp wait, p50, ms | median current, mA |
| --- | --- | --- | --- |
| simulator | 100% | 205 | 1.02 |
| processes; timers do not wait | 0% | 448 | 3.19 |
| the same on two hosts, with `--placement spread` | 0% | most never issued | 5.60 |
| timers wait | 100% | 230 | 0.86 |
| the same on two hosts | 100% | 255 | 0.98 |
| at speed 3, waiting 4 ms of host time for an answer | 0% | most never issued | 5.65 |
| at speed 3, waiting 4 ms of true time | 100% | 295 | 1.04 |

The longer wait looked safer. But at speed 3 it outlasts a slot, so every unanswered frame left the device further behind.
