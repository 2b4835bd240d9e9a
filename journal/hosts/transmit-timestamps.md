# Which transmit timestamp is early enough

A driver's timestamp counts only on interfaces that are known not to copy frames, and the rest pay 3 µs a hop.

**Status:** Partly replaced: the driver must also be [on a list of early ones](timestamp-conversion.md), and the daemon [allowed to see filters](../../docs/daemon.md#timestamps).

## Problem

Five sound daemons flagged each other when one of them sat on a Linux bridge with a slow second port. A bridge copies a
multicast to each port, and the kernel stamps only the original, which goes to the last port and waited 8 ms in its queue. The
other copies had arrived by then. Bonds, macvlans, tunnels with several ends, `tc` mirrors and netem's duplicates can all do the same.

## Options

From the timestamp to the receiver's, over one veth pair, with 50 ms between packets so that caches are cold; 60 packets each
(`experiments/transmit-timestamps/compare.py`):

| timestamp | p10 | p50 | p90 | early enough |
| --- | --- | --- | --- | --- |
| a reading before sending, in Python (29 us at p50 in C) | 42 us | 61 us | 69 us | always |
| `SCM_TSTAMP_SCHED`, as the top interface takes the packet | 3.4 us | 5.5 us | 6.3 us | before any copy by the link layer |
| the same with `OPT_TSONLY` | 2.4 us | 5.4 us | 6.4 us | the same |
| `SCM_TSTAMP_SND`, in the driver | 1.5 us | 2.3 us | 2.8 us | only if there is one copy |

We hoped to use the second everywhere, as one rule. It costs 3 us a hop, which over 14 hops is more than the whole bound
with the driver's, and on a loaded card it costs the queue as well.

Counting `SCHED` stamps tells a stack of interfaces from a single one with no further calls, but does not see a mirror.

## Choice

The driver's stamp where netlink shows a card or a veth, with only queues from a short list and no filter. The top stamp anywhere
else. Both lists name what is allowed, so an unknown kind is safe. A notice of any change makes the frame in hand use the top stamp, and
the interface is looked at again.

- A top stamp counts only if it is there when `sendmsg` returns. A later one may be a lower layer's.
- A stamp is matched by the copy of the packet that comes with it. With `SOF_TIMESTAMPING_OPT_ID`, one miscounted failed send would
  put a later packet's timestamp on an earlier one, which is the unsafe direction.
- With several destinations only the first is stamped, and a reading before the second send bounds the rest.
- A host with four links is thus tight on each only once in four beacons, which is most of its bound. A follow-up datagram could tell each
  receiver how late its copy was, but anyone could forge one and make an arrival early. It would have to be part of the beacon.
- Left open: nftables' `dup` and tcx programs copy packets too, and an unprivileged process cannot list them.
