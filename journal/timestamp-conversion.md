# From kernel timestamps to the counter

## Problem

Linux stamps packets on `CLOCK_REALTIME`. The counter is `CLOCK_MONOTONIC_RAW`. Whatever steers the host's clock can
change the rate between the two by 10% with one `adjtimex` call, and nothing tells another process that it did. A
receive timestamp is converted only after the daemon wakes, so a wrong rate over a wake-up of 100 us is 10 us: more
than the whole delay of a veth link, and in the direction that makes a bound too tight.

## Options

1. **Subtract the present offset between the clocks.** Exact only while nothing slews. Not built.
2. **Read the rate with `adjtimex`, or infer it from the last two readings.** Wrong if the rate changes between the
   timestamp and the reading. Checking the next reading against the inferred line catches one change, but not two that
   cancel. That is very unlikely, but it would be the only term in the bound that rests on likelihood. Not built.
3. **Allow for the most that the kernel can do**, 23%. Needs no assumption.
4. **The same arithmetic with a limit that the operator states**, checked at every frame.

Half-width on true time at hop 14, p50, from `bench/beside_chrony.py --settle-s 100 --seconds 60`. The two ran at the same time, on
a machine whose load average passed 1,000:

| option | meshtime | chrony in the same run |
| --- | --- | --- |
| 3 | 226 us | 85 us |
| 4, with 1,000 ppm | 36 us | 92 us |

## Choice

Option 3 is the default, since a default must be right on a host that we know nothing about. Option 4 is one line of
configuration. We guessed that option 3 would double the bound. It multiplied it by six: the link itself is far
quicker than we thought, and the wake-up slower.

## Details that matter

- A step is found two ways. The difference of the coarse clocks shows it at once, and a timer with
  `TFD_TIMER_CANCEL_ON_SET` shows one that has been undone since.
- Distrust after a step ends only once the socket has been seen empty. A fixed delay would not do, since a paused daemon
  can read packets of any age.
- A transmit timestamp is matched by the copy of the packet that comes with it. With `SOF_TIMESTAMPING_OPT_ID`, one
  miscounted failed send would put a later packet's timestamp on an earlier one, which is the unsafe direction.
- With several destinations a frame takes the earliest of their timestamps, not that of the first send, which may have
  queued behind other traffic.
- Hardware timestamps are not the default. The kernel does not report steps of a card's clock, and we had no card to
  try them on.
