# From kernel timestamps to the counter

Kernel timestamps are converted at the rate that `adjtimex` declares if the clocks confirm it: 28 µs at 14 hops, against 226.

## Problem

Linux stamps packets on `CLOCK_REALTIME`. The counter is `CLOCK_MONOTONIC_RAW`. Whatever steers the host's clock can
change the rate between the two by 10% with one `adjtimex` call, and nothing tells another process that it did. A
receive timestamp is converted only after the daemon wakes, so a wrong rate over a wake-up of 100 us is 10 us: more
than the whole delay of a veth link, and in the direction that makes a bound too tight.

## Options

Half-width on true time at hop 14, p50, from `bench/beside_chrony.py --settle-s 100 --seconds 60`, with the first radio protocol:

| option | meshtime | chrony in the same run |
| --- | --- | --- |
| 1. Allow for the most that the kernel can do, 23%. Needs no assumption | 226 us | 85 us |
| 2. The same with a limit that the operator states, 1,000 ppm | 36 us | 92 us |
| 3. The rate that `adjtimex` declares, if the clocks confirm it; otherwise option 1 | 28 us | 76 us |

Not built:

- **The declared rate alone.** A change that is undone before the second reading goes unseen.
- **The measured rate alone.** Two changes, up and then down, can cancel.
- **Counting changes.** No counter is exported. The vDSO's sequence word would do, but it is not an interface.
- **Spinning until a beacon is due**, to shorten the wake-up. It needs the neighbours' slots, burns power, and fails on a busy host.

## Choice

Option 1 was the first default, since option 3 then seemed to rest on likelihood. We guessed that it would double the bound.
It multiplied it by six, and lost to chrony threefold: the link is far quicker than we thought, and the wake-up slower.

Option 3 turned out to have a proof, under one plain assumption. If the rate is set at most twice between two readings, the clock has
had at most one rate besides the two declared. So it has left their range on one side only, and whatever it gained there is part of
what it gained in all, which is measured and charged in full. To beat that, root must set the rate three times within
a beacon period, so that the effects cancel to about 0.3 us. Root could as well sign with the device's key.

The check that the clocks confirm the declared rate is needed too. Without it an undeclared slew, such as `adjtime`'s 500 ppm, would hide
an opposite excursion of 250 us with no coincidence at all. Option 1 remains for those cases, and option 2 narrows it.

`tests/install/under-systemd` tries this on a real kernel whose clock is being steered. A timestamp that is read 1 ms late, p50:

| the clock | half-width | wrong of 60 |
| --- | --- | --- |
| not steered | 274 ns | 0 |
| 8.3% fast | 266 ns | 0 |
| 10% slow | 272 ns | 0 |
| in the phase-locked loop, taking up 20 ms | 280 ns, and option 1's 290 us when the loop's rate had just changed | 0 |

systemd's `ProtectClock` forbids even reading `adjtimex`, so the unit does without it. It has no `CAP_SYS_TIME` either way.

## Details that matter

- A step is found two ways. The difference of the coarse clocks shows it at once, and a timer with
  `TFD_TIMER_CANCEL_ON_SET` shows one that has been undone since.
- Distrust after a step ends only once the socket has been seen empty. A fixed delay would not do, since a paused daemon
  can read packets of any age.
- Hardware timestamps are not the default. The kernel does not report steps of a card's clock, and we had no card to
  try them on.

## What the proof left out

- **`adjtime` twice.** It slews by 500 ppm that the kernel does not declare, and one call reverses it. The two halves cancel, so the
  clocks confirmed the declared rate while a timestamp was 100 us out. Charging 500 ppm over the whole gap between readings would
  cost 250 us, worse than option 1. So the bound is the hull of two cases: the rate was set, or it was slewed, at 500 ppm of the
  timestamp's own age, 50 ns for a wake-up of 100 us. What is left is both at once, cancelling to 0.3 us.
- **Multipliers** are 477 ppb apart on a 4 GHz clock, not 300. That took a width from about 430 ns to 604, and counting the second
  reading's doubt once instead of twice took some of it back.
- **Drivers.** We took `skb_tx_timestamp` to come before the frame is handed over. In smsc911x, ethoc, xilinx_emaclite and lib8390 it does not.
  A list of bad drivers would not do: of 16 common ones read in Linux 6.1 and 6.12, macb, fec and stmmac set the descriptor free first, and
  stmmac was still early in 6.1. So there is a list of good ones, and the rest pay about 3 us.
- **Suspends that no clock shows.** With no calendar chip, or for under a second on a PC, `CLOCK_BOOTTIME` does not move. The kernel's count
  of suspends does, and is now part of the host id. Readers look at it at most once a millisecond. `pm_suspend` counts only after it has thawed
  programs, so a unit also stops the daemon for `sleep.target`. A virtual machine that is paused unknown to its kernel is a faulty clock.

## Trying again to do without the assumption

The rate could still be set three times between two readings so that the changes cancel. Part of that is now closed, and the rest can be neither seen nor afforded.

**Closed: the frequency.** `ADJ_FREQUENCY` is held to 500 ppm either way, so its whole range, with `adjtime`'s, is 1,500 ppm. That is now charged on every timestamp's age, however often it was set. It costs 0.2 us more in width for a wake-up of 100 us. What is left is the `tick`, of 10%, which chrony uses for large slews, and the phase-locked loop, whose rate changes once a second.

**Not depending on it.** `experiments/declared-rate` always allows 23%. Both ran at once on one busy host, with `bench/beside_chrony.py --settle-s 100 --seconds 60`. Half-width of the interval in us, p50 / p99:

| hop | declared rate | any rate | chrony |
| --- | --- | --- | --- |
| 1 | 6 / 8 | 28 / 42 | 10 / 17 |
| 7 | 22 / 30 | 204 / 242 | 53 / 60 |
| 14 | 40 / 49 | 366 / 446 | 113 / 119 |

That misses 200 us at the seventh hop. Leaving out the loop's 12.5% would by arithmetic halve the cost, and so miss it at about the fourteenth. The cost is a share of the wake-up, so it grows with the host's load.

**Seeing it.** These were thought through, and none was built:

| where a change might show | why it does not |
| --- | --- |
| `adjtimex`'s state | It has the present rate, and no count or date of changes |
| `TFD_TIMER_CANCEL_ON_SET` | It fires for steps only |
| the vDSO's sequence word | Each tick moves it as a change does, and a tickless kernel makes their number unknown. It is also no interface |
| the coarse clocks | They lie on the present line of the wall clock, and there is no coarse raw clock to pair them with |
| audit records, tracepoints | They need privileges that the service gives up |
| more readings | They shorten the two seconds, and do not end them |
| timestamps on another clock | Software timestamps are on the wall clock, and BPF's clocks are steered alike. A card's clock is free of it, and `timestamps = "hardware"` uses that |

So a clock that was steered thus and one that was not give the same readings, and the test has both.
